package io.github.cinderholt.meridian;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.github.cinderholt.meridian.MeridianException.Code;
import java.util.List;
import org.junit.jupiter.api.Test;

class GrantPathsTest extends ServerFixture {
  @Test
  void grantOfSeveralLocksHasNoSinglePath() throws Exception {
    List<String> paths = List.of(path + "/b", path + "/a");
    try (Grant grant = client.createSession().acquireAsync(paths, CallOptions.DEFAULT).get()) {
      assertFails(Code.FAILED_PRECONDITION, grant::getPath);
      assertEquals(List.of(path + "/a", path + "/b"), grant.getPaths());
    }
  }
}
