package lockstep.cli;

import java.nio.file.Path;
import lockstep.server.LiteralPaths;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Converts an option that names a file or directory to create. */
final class OutputPathConverter implements ITypeConverter<Path> {
  @Override
  public Path convert(String text) {
    try {
      return LiteralPaths.parsePath(text);
    } catch (IllegalArgumentException invalid) {
      throw new TypeConversionException(invalid.getMessage());
    }
  }
}
