package io.github.cinderholt.meridian.internal.core;

import io.github.cinderholt.meridian.CallOptions;
import io.github.cinderholt.meridian.HolderState;
import io.github.cinderholt.meridian.LockState;
import io.github.cinderholt.meridian.MeridianException;
import io.github.cinderholt.meridian.PermitValidity;
import java.time.Duration;
import meridian.v1.Wire;
import meridian.v1.Wire.Operation;
import meridian.v1.Wire.Request;
import meridian.v1.Wire.Response;
import meridian.v1.Wire.Status;

/** A request that needs no session, and has one response. */
public final class Read<T> extends Call {
  private interface Decoder<T> {
    T decodeResponse(Response response, long sentAt);
  }

  private final Outcome<T> outcome = new Outcome<>(scheduler, this::finish);
  private final Request.Builder request;
  private final CallOptions options;
  private final Decoder<T> decoder;

  private Read(Channel channel, Request.Builder request, CallOptions options, Decoder<T> decoder) {
    super(channel);
    this.request = request;
    this.options = options;
    this.decoder = decoder;
    outcome.limitTime(options.timeout());
    transmit();
  }

  public static Outcome<LockState> startGet(Channel channel, String path, CallOptions options) {
    Request.Builder request = LockNames.parsePath(path).createRequest(Operation.OPERATION_GET);
    Decoder<LockState> decoder = (response, sentAt) -> convertState(response.getState(), false);
    return new Read<>(channel, request, options, decoder).outcome;
  }

  public static Outcome<Duration> startValidation(
      Channel channel, String path, long token, CallOptions options) {
    Request.Builder request = createValidation(path, token, options);
    return new Read<>(channel, request, options, Read::computeValidity).outcome;
  }

  public static Outcome<PermitValidity> startPermitValidation(
      Channel channel, String path, long token, CallOptions options) {
    Decoder<PermitValidity> decoder =
        (response, sentAt) ->
            new PermitValidity(response.getSlot(), computeValidity(response, sentAt));
    return new Read<>(channel, createValidation(path, token, options), options, decoder).outcome;
  }

  private static Request.Builder createValidation(String path, long token, CallOptions options) {
    return LockNames.parsePath(path)
        .createRequest(Operation.OPERATION_VALIDATE_TOKEN)
        .setToken(token)
        .setShared(options.shared())
        .setPermits(options.permits());
  }

  static Outcome<Wire.ListPage> startList(
      Channel channel, Request.Builder request, CallOptions options) {
    return new Read<>(channel, request, options, (response, sentAt) -> response.getPage()).outcome;
  }

  static LockState convertState(Wire.LockState state, boolean isStale) {
    return new LockState(
        state.getName(),
        state.getHeld(),
        state.getToken(),
        state.getValue(),
        state.getLabel(),
        state.getWaiterCount(),
        state.getRegion(),
        state.getRevision(),
        isStale,
        state.getIdentity(),
        Duration.ofMillis(state.getHeldMs()),
        state.getShared(),
        state.getPermits(),
        state.getHolderCount(),
        state.getNewestToken(),
        state.getHoldersList().stream()
            .map(
                holder ->
                    convertHolder(
                        holder.toBuilder()
                            .setName(state.getName())
                            .setShared(state.getShared())
                            .setPermits(state.getPermits())))
            .toList());
  }

  static HolderState convertHolder(Wire.HolderStateOrBuilder holder) {
    return new HolderState(
        holder.getName(),
        holder.getToken(),
        holder.getSessionId(),
        holder.getLabel(),
        holder.getIdentity(),
        Duration.ofMillis(holder.getHeldMs()),
        holder.getShared(),
        holder.getPermits(),
        holder.getSlot());
  }

  private static Duration computeValidity(Response response, long sentAt) {
    long validUntil = sentAt + Integer.toUnsignedLong(response.getValidityMs());
    return Duration.ofMillis(Math.max(0, validUntil - BootClock.RESOLUTION_MS - BootClock.now()));
  }

  @Override
  protected Request.Builder buildRequest() {
    return request;
  }

  @Override
  protected void handleResponse(Response response, long sentAt) {
    finish();
    if (response.getStatus() == Status.STATUS_OK) {
      outcome.succeed(decoder.decodeResponse(response, sentAt));
    } else {
      outcome.settle(createResponseError(response));
    }
  }

  @Override
  protected void handleUnavailable(MeridianException error, boolean areSessionsLost) {
    if (!options.waitForAvailability()) {
      handleFatalError(error);
    }
  }

  @Override
  boolean waitsForAvailability() {
    return options.waitForAvailability();
  }

  @Override
  protected void handleFatalError(MeridianException error) {
    finish();
    outcome.settle(error);
  }
}
