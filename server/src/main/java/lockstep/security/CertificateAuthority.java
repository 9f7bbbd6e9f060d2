package lockstep.security;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.UUID;
import javax.security.auth.x500.X500Principal;
import lockstep.transport.CredentialFile;
import lockstep.transport.CredentialRole;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** The authority of one cluster, kept in a directory with the credentials that it has issued. */
public final class CertificateAuthority {
  public static final String DEFAULT_HOLDER_NAME = "default";
  public static final int DEFAULT_VALIDITY_DAYS = 365;

  private static final String FILE_NAME = "authority.pem";
  private static final Duration AUTHORITY_VALIDITY = Duration.ofDays(20 * 365);

  /** Certificates start in the past, so that a machine whose clock is behind accepts them. */
  private static final Duration CLOCK_TOLERANCE = Duration.ofHours(1);

  private final Path directory;
  private final CredentialFile authority;

  private CertificateAuthority(Path directory, CredentialFile authority) {
    this.directory = directory;
    this.authority = authority;
  }

  /** Opens the authority in {@code directory}, which must have one. */
  public static CertificateAuthority open(Path directory) throws IOException {
    return new CertificateAuthority(directory, CredentialFile.read(directory.resolve(FILE_NAME)));
  }

  /** Opens the authority in {@code directory}, after creating it if there is none. */
  public static CertificateAuthority openOrCreate(Path directory) throws IOException {
    Path file = directory.resolve(FILE_NAME);
    if (Files.notExists(file)) {
      try {
        Files.createDirectories(directory);
        writeCredential(file, createAuthority());
      } catch (IOException | GeneralSecurityException failure) {
        throw new IOException("cannot create " + file + ": " + failure, failure);
      }
    }
    return open(directory);
  }

  private static CredentialFile createAuthority() throws GeneralSecurityException, IOException {
    KeyPair keys = generateKeyPair();
    X500Principal name = new X500Principal("CN=Lockstep authority " + UUID.randomUUID());
    X509v3CertificateBuilder builder =
        createBuilder(name, keys.getPublic(), name, keys.getPublic(), AUTHORITY_VALIDITY)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    return new CredentialFile(
        keys.getPrivate(), signCertificate(builder, keys.getPrivate()), List.of());
  }

  /** Returns where the authority in {@code directory} writes a credential. */
  public static Path getCredentialPath(Path directory, CredentialRole role, String holderName) {
    return directory.resolve(role.getLabel() + "-" + holderName + ".pem");
  }

  /**
   * Writes a credential with a new key, replacing any of the same role and name. Returns its path.
   *
   * @param otherAuthorities trusted by the credential's holder in addition to this one
   */
  public Path issueCredential(
      CredentialRole role,
      String holderName,
      Duration validity,
      List<CertificateAuthority> otherAuthorities)
      throws IOException {
    X500Principal subject = new X500Principal(role.formatPrincipal(holderName));
    Path file = getCredentialPath(directory, role, holderName);
    List<X509Certificate> trusted = new ArrayList<>(List.of(authority.certificate()));
    otherAuthorities.forEach(other -> trusted.add(other.authority.certificate()));
    KeyPurposeId[] purposes =
        role == CredentialRole.NODE
            ? new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth, KeyPurposeId.id_kp_serverAuth}
            : new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth};
    try {
      KeyPair keys = generateKeyPair();
      X500Principal issuer = authority.certificate().getSubjectX500Principal();
      X509v3CertificateBuilder builder =
          createBuilder(
                  issuer,
                  authority.certificate().getPublicKey(),
                  subject,
                  keys.getPublic(),
                  validity)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
              .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes));
      X509Certificate certificate = signCertificate(builder, authority.privateKey());
      writeCredential(file, new CredentialFile(keys.getPrivate(), certificate, trusted));
      return file;
    } catch (IOException | GeneralSecurityException failure) {
      throw new IOException("cannot create " + file + ": " + failure, failure);
    }
  }

  private static KeyPair generateKeyPair() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance(CredentialFile.KEY_ALGORITHM);
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private static X509v3CertificateBuilder createBuilder(
      X500Principal issuer,
      PublicKey issuerKey,
      X500Principal subject,
      PublicKey key,
      Duration validity)
      throws GeneralSecurityException, IOException {
    JcaX509ExtensionUtils identifiers = new JcaX509ExtensionUtils();
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(127, new SecureRandom()).add(BigInteger.ONE),
            Date.from(now.minus(CLOCK_TOLERANCE)),
            Date.from(now.plus(validity)),
            subject,
            key)
        .addExtension(
            Extension.subjectKeyIdentifier, false, identifiers.createSubjectKeyIdentifier(key))
        .addExtension(
            Extension.authorityKeyIdentifier,
            false,
            identifiers.createAuthorityKeyIdentifier(issuerKey));
  }

  private static X509Certificate signCertificate(X509v3CertificateBuilder builder, PrivateKey key)
      throws GeneralSecurityException {
    try {
      JcaContentSignerBuilder signer =
          new JcaContentSignerBuilder(CredentialFile.SIGNATURE_ALGORITHM);
      return new JcaX509CertificateConverter().getCertificate(builder.build(signer.build(key)));
    } catch (OperatorCreationException failure) {
      throw new GeneralSecurityException(failure);
    }
  }

  /** Replaces {@code file} atomically. Like every temporary file, it is private to its owner. */
  private static void writeCredential(Path file, CredentialFile content)
      throws GeneralSecurityException, IOException {
    Path temporary = Files.createTempFile(file.toAbsolutePath().getParent(), "credential", ".tmp");
    try {
      Files.writeString(
          temporary, content.formatPem(), StandardOpenOption.WRITE, StandardOpenOption.SYNC);
      Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporary);
    }
  }
}
