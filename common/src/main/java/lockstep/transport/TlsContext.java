package lockstep.transport;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/** The TLS configuration that one version of a credential file gives. */
record TlsContext(
    CredentialFile file,
    X509TrustManager trustManager,
    SslContext clientContext,
    SslContext serverContext) {
  private static final String PROTOCOL = "TLSv1.3";

  /** Throws unless the file's own certificate is current and trusted. */
  static TlsContext create(CredentialFile file) throws GeneralSecurityException, IOException {
    file.requireKeyPair();
    if (file.authorities().isEmpty()) {
      throw new CertificateException("no authority's certificate follows its own");
    }
    KeyStore trustStore = KeyStore.getInstance(KeyStore.getDefaultType());
    trustStore.load(null, null);
    for (X509Certificate authority : file.authorities()) {
      trustStore.setCertificateEntry("authority-" + trustStore.size(), authority);
    }
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(trustStore);
    SslContextBuilder client =
        SslContextBuilder.forClient()
            .keyManager(file.privateKey(), file.certificate())
            // A server proves that it is a node of this cluster, whatever its host name.
            .endpointIdentificationAlgorithm(null);
    SslContextBuilder server =
        SslContextBuilder.forServer(file.privateKey(), file.certificate())
            .clientAuth(ClientAuth.REQUIRE);
    TlsContext context =
        new TlsContext(
            file,
            (X509TrustManager) trust.getTrustManagers()[0],
            buildContext(client, trust),
            buildContext(server, trust));
    context.verifyCertificates(new X509Certificate[] {file.certificate()});
    return context;
  }

  private static SslContext buildContext(SslContextBuilder builder, TrustManagerFactory trust)
      throws IOException {
    return builder.sslProvider(SslProvider.JDK).protocols(PROTOCOL).trustManager(trust).build();
  }

  /** Returns the role of a certificate chain that is current and that an authority signed. */
  CredentialRole verifyCertificates(X509Certificate[] chain) throws CertificateException {
    Instant start = chain[0].getNotBefore().toInstant();
    Instant end = chain[0].getNotAfter().toInstant();
    if (Instant.now().isAfter(end)) {
      throw new CertificateException("the certificate expired at " + end);
    }
    if (Instant.now().isBefore(start)) {
      throw new CertificateException("the certificate is not valid before " + start);
    }
    trustManager.checkClientTrusted(chain, CredentialFile.KEY_ALGORITHM);
    CredentialRole role = CredentialRole.findRole(chain[0].getSubjectX500Principal().getName());
    if (role == null) {
      throw new CertificateException("the certificate's subject is not CN=name,OU=role");
    }
    return role;
  }
}
