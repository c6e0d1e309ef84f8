package io.github.cinderholt.meridian.internal.elector;

import com.google.protobuf.ByteString;
import io.github.cinderholt.meridian.internal.core.Arguments;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Validates lists of elections, so that a wrong one does not stop a running elector. */
final class ElectionLists {
  private static final int MAX_ELECTION_COUNT = 16_384;
  private static final int MAX_LIST_SIZE = 768 << 10;

  private ElectionLists() {}

  /**
   * Returns the distinct elections in the order of their UTF-8 bytes, which differs from that of
   * strings.
   */
  static List<String> sortElections(String setName, Collection<String> elections) {
    Set<ByteString> sorted = new TreeSet<>(ByteString.unsignedLexicographicalComparator());
    for (String election : elections) {
      Arguments.checkText(
          "an election's lock name", setName + "/" + election, Arguments.MAX_NAME_SIZE);
      Arguments.checkName("election", election);
      sorted.add(ByteString.copyFromUtf8(election));
    }
    Arguments.checkRange("election count", sorted.size(), 0, MAX_ELECTION_COUNT);
    Arguments.checkRange(
        "election list size in bytes",
        sorted.stream().mapToLong(ByteString::size).sum(),
        0,
        MAX_LIST_SIZE);
    return sorted.stream().map(ByteString::toStringUtf8).toList();
  }
}
