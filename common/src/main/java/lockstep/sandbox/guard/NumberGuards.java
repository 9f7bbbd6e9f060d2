package lockstep.sandbox.guard;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the operands of big-number arithmetic, whose time grows faster than their size. {@link
 * GuardTable} applies {@code checkOperand} to all operands of such methods.
 */
public final class NumberGuards {
  private static final int MAX_INTEGER_BITS = 1 << 18;
  private static final int MAX_DECIMAL_DIGITS = 20_000;

  /** For the methods that take quadratic time with a large constant. */
  private static final int MAX_GCD_BITS = 1 << 16;

  /** For the methods that take cubic time. */
  private static final int MAX_MODULUS_BITS = 4096;

  private static final double BITS_PER_DIGIT = Math.log(10) / Math.log(2);
  private static final String INTEGER = "java.math.BigInteger";
  private static final String DECIMAL = "java.math.BigDecimal";

  private NumberGuards() {}

  public static void checkOperand(BigInteger operand) {
    checkBitCount(operand.bitLength(), MAX_INTEGER_BITS);
  }

  public static void checkOperand(BigDecimal operand) {
    checkDigitCount(estimateDigitCount(operand));
  }

  public static void checkOperand(MathContext operand) {
    checkDigitCount(operand.getPrecision());
  }

  /** Covers {@code str} and the printer, which call the method through {@code Object}. */
  @Precheck(
      owners = {"java.lang.Object", "java.lang.Number"},
      methods = "toString")
  public static void checkPrinted(@Nullable Object value) {
    if (value instanceof BigInteger integer) {
      checkOperand(integer);
    } else if (value instanceof BigDecimal decimal) {
      checkOperand(decimal);
    }
  }

  @Precheck(
      owners = {INTEGER, DECIMAL},
      methods = "<init>")
  public static void checkParse(String digits) {
    checkBitCount((long) (digits.length() * BITS_PER_DIGIT), MAX_INTEGER_BITS);
  }

  @Precheck(owners = DECIMAL, methods = "<init>")
  public static void checkParse(char[] digits) {
    checkParse(new String(digits));
  }

  @Precheck(owners = INTEGER, methods = "<init>")
  public static void checkBytes(byte[] bytes) {
    checkBitCount((long) bytes.length * Byte.SIZE, MAX_INTEGER_BITS);
  }

  @Precheck(owners = INTEGER, methods = "<init>")
  public static void checkBytes(int signum, byte[] magnitude) {
    checkBytes(magnitude);
  }

  @Precheck(owners = INTEGER, methods = "<init>")
  public static void checkRandomPrime(int bitCount, int certainty) {
    checkBitCount(bitCount, MAX_MODULUS_BITS / 8);
  }

  @Precheck(owners = INTEGER, methods = "<init>")
  public static void checkRandomInteger(int bitCount, Random random) {
    checkBitCount(bitCount, MAX_INTEGER_BITS);
  }

  @Precheck(owners = INTEGER, methods = "pow")
  public static void checkPower(BigInteger base, int exponent) {
    checkBitCount((base.abs().bitLength() - 1L) * Math.max(exponent, 0), MAX_INTEGER_BITS);
  }

  @Precheck(owners = DECIMAL, methods = "pow")
  public static void checkPower(BigDecimal base, int exponent) {
    checkBitCount(
        (base.unscaledValue().abs().bitLength() - 1L) * Math.max(exponent, 0), MAX_INTEGER_BITS);
  }

  @Precheck(
      owners = INTEGER,
      methods = {"clearBit", "flipBit", "setBit", "shiftLeft", "shiftRight"})
  public static void checkBitIndex(BigInteger value, int index) {
    checkBitCount(Math.abs((long) index), MAX_INTEGER_BITS);
  }

  @Precheck(
      owners = INTEGER,
      methods = {"gcd", "modInverse"})
  public static void checkGcd(BigInteger first, BigInteger second) {
    checkBitCount(Math.min(first.bitLength(), second.bitLength()), MAX_GCD_BITS);
  }

  @Precheck(
      owners = INTEGER,
      methods = {"sqrt", "sqrtAndRemainder"})
  public static void checkSquareRoot(BigInteger value) {
    checkBitCount(value.bitLength(), MAX_GCD_BITS / 2);
  }

  @Precheck(owners = INTEGER, methods = "modPow")
  public static void checkModularPower(BigInteger base, BigInteger exponent, BigInteger modulus) {
    checkBitCount(Math.max(exponent.bitLength(), modulus.bitLength()), MAX_MODULUS_BITS);
  }

  @Precheck(owners = INTEGER, methods = "isProbablePrime")
  public static void checkPrimalityTest(BigInteger value) {
    checkBitCount(value.bitLength(), MAX_MODULUS_BITS / 2);
  }

  @Precheck(
      owners = DECIMAL,
      methods = {"movePointLeft", "movePointRight", "setScale"})
  public static void checkScale(BigDecimal value, int scale) {
    checkDigitCount(Math.abs((long) scale));
  }

  @Precheck(owners = DECIMAL, methods = "divide")
  public static void checkQuotientScale(BigDecimal dividend, BigDecimal divisor, int scale) {
    checkScale(dividend, scale);
  }

  /** Avoids {@link BigDecimal#precision}, which computes a power of ten of the number's size. */
  private static long estimateDigitCount(BigDecimal value) {
    return Math.max(
        (long) (value.unscaledValue().bitLength() / BITS_PER_DIGIT),
        Math.abs((long) value.scale()));
  }

  private static void checkBitCount(long bitCount, int limit) {
    if (bitCount > limit) {
      throw Guard.exceedLimit("Arithmetic on an integer", bitCount, limit, "bits");
    }
  }

  private static void checkDigitCount(long digitCount) {
    if (digitCount > MAX_DECIMAL_DIGITS) {
      throw Guard.exceedLimit("Arithmetic on a decimal", digitCount, MAX_DECIMAL_DIGITS, "digits");
    }
  }
}
