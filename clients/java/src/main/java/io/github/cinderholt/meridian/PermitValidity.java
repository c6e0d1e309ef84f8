package io.github.cinderholt.meridian;

import java.time.Duration;

/**
 * The result of a permit's validation.
 *
 * @param slot the permit's slot
 * @param validity how long the permit cannot expire
 */
public record PermitValidity(int slot, Duration validity) {}
