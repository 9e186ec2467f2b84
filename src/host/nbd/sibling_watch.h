#pragma once

namespace pairstore::nbd {

// Orders one connection with the other connections of its export, which other event loops may
// serve. A client that has closed one of them may repeat its writes on this one at once.
class SiblingWatch {
 public:
  virtual ~SiblingWatch() = default;

  // True while another connection that has been closed or stopped has unfinished requests. It
  // covers every close that precedes the call. Of two connections that their clients have
  // only shut down, the newer one waits.
  [[nodiscard]] virtual bool has_ending_sibling() const = 0;
  // This connection reads no further request.
  virtual void record_stop() = 0;
  // The pool has answered all its requests. No call follows.
  virtual void record_end() = 0;
};

}  // namespace pairstore::nbd
