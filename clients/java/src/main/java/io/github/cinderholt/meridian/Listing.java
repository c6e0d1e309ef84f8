package io.github.cinderholt.meridian;

import java.util.ArrayList;
import java.util.List;

/**
 * Unordered items, which are read in pages on demand. An item that exists throughout appears
 * exactly once; one that changes meanwhile may be omitted or repeated. Use it from one thread.
 */
@FunctionalInterface
public interface Listing<T> {
  /**
   * Returns the next items, or an empty list at the end. After {@code FAILED_PRECONDITION}, the
   * leader or the owner has changed, so start a new listing. After any other failure, call again.
   */
  List<T> readPage() throws InterruptedException;

  /** Returns the items of all remaining pages. After a failure, start a new listing. */
  default List<T> readAll() throws InterruptedException {
    List<T> items = new ArrayList<>();
    for (List<T> page = readPage(); !page.isEmpty(); page = readPage()) {
      items.addAll(page);
    }
    return items;
  }
}
