package lockstep.transport;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The content of a PEM file with an elliptic-curve key, its certificate, and then the certificates
 * of the trusted authorities. One file holds all three, so one rename replaces them together.
 */
public record CredentialFile(
    PrivateKey privateKey, X509Certificate certificate, List<X509Certificate> authorities) {
  public static final String KEY_ALGORITHM = "EC";
  public static final String SIGNATURE_ALGORITHM = "SHA256withECDSA";

  private static final int MAX_FILE_BYTES = 1 << 20;
  private static final String KEY_LABEL = "PRIVATE KEY";
  private static final String CERTIFICATE_LABEL = "CERTIFICATE";
  private static final Pattern BLOCK =
      Pattern.compile("-----BEGIN (PRIVATE KEY|CERTIFICATE)-----([^-]*+)-----END \\1-----");

  /** Reads a file. Text outside the PEM blocks is ignored. */
  public static CredentialFile read(Path path) throws IOException {
    try {
      if (Files.size(path) > MAX_FILE_BYTES) {
        throw new IOException("it is larger than " + MAX_FILE_BYTES + " bytes");
      }
      return parseText(Files.readString(path, ISO_8859_1));
    } catch (IOException | GeneralSecurityException | IllegalArgumentException failure) {
      throw new IOException(
          "cannot read the credential file "
              + path
              + " ("
              + failure
              + "): use a file that `lockstep certificates` wrote",
          failure);
    }
  }

  private static CredentialFile parseText(String text) throws GeneralSecurityException {
    List<PrivateKey> keys = new ArrayList<>();
    List<X509Certificate> certificates = new ArrayList<>();
    for (Matcher block = BLOCK.matcher(text); block.find(); ) {
      byte[] bytes = Base64.getMimeDecoder().decode(block.group(2));
      if (block.group(1).equals(KEY_LABEL)) {
        keys.add(
            KeyFactory.getInstance(KEY_ALGORITHM).generatePrivate(new PKCS8EncodedKeySpec(bytes)));
      } else {
        CertificateFactory factory = CertificateFactory.getInstance("X.509");
        certificates.add(
            (X509Certificate) factory.generateCertificate(new ByteArrayInputStream(bytes)));
      }
    }
    if (keys.size() != 1 || certificates.isEmpty()) {
      throw new GeneralSecurityException("expected one PKCS #8 private key and its certificate");
    }

    return new CredentialFile(
        keys.get(0),
        certificates.get(0),
        List.copyOf(certificates.subList(1, certificates.size())));
  }

  /** Throws unless the key belongs to the certificate. */
  void requireKeyPair() throws GeneralSecurityException {
    Signature signature = Signature.getInstance(SIGNATURE_ALGORITHM);
    signature.initSign(privateKey);
    byte[] signed = signature.sign();
    signature.initVerify(certificate.getPublicKey());
    if (!signature.verify(signed)) {
      throw new GeneralSecurityException("the private key is not that of the first certificate");
    }
  }

  /** Returns the text that {@link #read} parses. */
  public String formatPem() throws GeneralSecurityException {
    StringBuilder text = new StringBuilder();
    appendBlock(text, KEY_LABEL, privateKey.getEncoded());
    appendBlock(text, CERTIFICATE_LABEL, certificate.getEncoded());
    for (X509Certificate authority : authorities) {
      appendBlock(text, CERTIFICATE_LABEL, authority.getEncoded());
    }
    return text.toString();
  }

  private static void appendBlock(StringBuilder text, String label, byte[] bytes) {
    String body = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(bytes);
    text.append("-----BEGIN " + label + "-----\n" + body + "\n-----END " + label + "-----\n");
  }

  /** Returns the certificate's subject, and never the key. */
  @Override
  public String toString() {
    return certificate.getSubjectX500Principal().getName();
  }
}
