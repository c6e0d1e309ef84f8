import io.github.cinderholt.meridian.Grant;
import io.github.cinderholt.meridian.MeridianClient;
import io.github.cinderholt.meridian.fence.PostgresFence;
import io.github.cinderholt.meridian.fence.RedisFence;

/** Prints the token of the lock that the argument names. */
public class Consumer {
  public static void main(String[] arguments) throws Exception {
    Class.forName(PostgresFence.class.getName()); // It loads the SQL files of the package.
    Class.forName(RedisFence.class.getName());
    try (MeridianClient client = MeridianClient.connect();
        Grant grant = client.createSession().acquire(arguments[0])) {
      System.out.println(grant.getToken());
    }
  }
}
