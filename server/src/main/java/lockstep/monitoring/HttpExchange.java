package lockstep.monitoring;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.ssl.SslHandler;
import java.security.cert.CertificateException;
import java.util.regex.Pattern;
import javax.net.ssl.SSLPeerUnverifiedException;
import lockstep.monitoring.Endpoints.Response;
import lockstep.transport.TlsCredentials;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers the first request of a connection, and closes it. */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure ends with the connection.
final class HttpExchange extends SimpleChannelInboundHandler<HttpRequest> {
  private static final Pattern LOOPBACK_HOST =
      Pattern.compile("(localhost|127(\\.\\d{1,3}){3}|\\[::1])(:\\d+)?", Pattern.CASE_INSENSITIVE);
  private static final String CONTENT_POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; frame-ancestors 'none'";
  private static final Logger LOGGER = LoggerFactory.getLogger(HttpExchange.class);

  private final Endpoints endpoints;
  private final @Nullable TlsCredentials credentials;
  private final boolean isLoopbackOnly;
  private boolean hasRequest;

  HttpExchange(Endpoints endpoints, @Nullable TlsCredentials credentials, boolean isLoopbackOnly) {
    this.endpoints = endpoints;
    this.credentials = credentials;
    this.isLoopbackOnly = isLoopbackOnly;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpRequest request) {
    if (hasRequest) {
      return;
    }
    hasRequest = true;
    Response refusal = findRefusal(context, request);
    if (refusal != null) {
      sendResponse(context, refusal);
      return;
    }
    endpoints
        .handleGet(new QueryStringDecoder(request.uri()).rawPath())
        .exceptionally(
            failure -> {
              LOGGER.warn("an HTTP request failed", failure);
              return Response.createText(
                  HttpResponseStatus.INTERNAL_SERVER_ERROR, "see the server's log");
            })
        .thenAccept(response -> sendResponse(context, response));
  }

  private @Nullable Response findRefusal(ChannelHandlerContext context, HttpRequest request) {
    if (credentials != null) {
      try {
        credentials.verifyPeer(context.pipeline().get(SslHandler.class).engine().getSession());
      } catch (SSLPeerUnverifiedException | CertificateException refused) {
        return Response.createText(
            HttpResponseStatus.FORBIDDEN, "the credential is refused: " + refused.getMessage());
      }
    }
    if (request.decoderResult().isFailure()) {
      return Response.createText(
          HttpResponseStatus.BAD_REQUEST, "the request is malformed or too long");
    } else if (credentials == null
        && isLoopbackOnly
        && !LOOPBACK_HOST
            .matcher(request.headers().get(HttpHeaderNames.HOST, "localhost"))
            .matches()) {
      // Otherwise a web page could read this port through a DNS name that resolves to loopback.
      return Response.createText(
          HttpResponseStatus.FORBIDDEN, "the Host header must be localhost or a loopback address");
    }
    return request.method().equals(HttpMethod.GET)
        ? null
        : Response.createText(HttpResponseStatus.METHOD_NOT_ALLOWED, "only GET is supported");
  }

  private static void sendResponse(ChannelHandlerContext context, Response response) {
    FullHttpResponse message =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1, response.status(), Unpooled.wrappedBuffer(response.body()));
    message
        .headers()
        .set(HttpHeaderNames.CONTENT_TYPE, response.contentType())
        .setInt(HttpHeaderNames.CONTENT_LENGTH, response.body().length)
        .set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE)
        .set(HttpHeaderNames.ALLOW, "GET")
        .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
        .set(HttpHeaderNames.CONTENT_SECURITY_POLICY, CONTENT_POLICY)
        .set("x-content-type-options", "nosniff");
    context.writeAndFlush(message).addListener(write -> context.close());
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
  }
}
