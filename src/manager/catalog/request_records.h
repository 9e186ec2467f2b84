// The keys by which a request has one outcome, however often and on whichever managers it runs.
// docs/formats/catalog.md describes them. Each function ignores an empty request_id.
#pragma once

#include "manager/catalog/key_value_store.h"

namespace pairstore {

inline constexpr const char* kRequestPrefix = "requests/";
inline constexpr const char* kRequestEffectPrefix = "request-effects/";
inline constexpr const char* kRequestAttemptPrefix = "request-attempts/";
inline constexpr const char* kResponsePrefix = "responses/";
inline constexpr const char* kLostRequestsPrefix = "lost-requests/";

std::string make_response_key(const std::string& request_id);

// For an intent. Makes transaction fail if the request has a response, and otherwise invalidates a
// refusal that another attempt is about to record.
void add_request_attempt(Transaction& transaction, const std::string& request_id);
// The same for the one transaction that applies a request, which also fails if it has been
// committed before. effect is not empty, and is what a repetition needs to finish the request.
void add_request_effect(Transaction& transaction, const std::string& request_id,
                        const std::string& effect);
// Returns an empty string if there is none. Fails as make_answered_error() if there is a response.
Result<std::string> read_request_effect(KeyValueStore& store, const std::string& request_id);
// Fails if a restore has removed the transaction of add_request_effect() from store.
Status check_request_effect(KeyValueStore& store, const std::string& request_id);

// Ends an attempt of a request for which another attempt has recorded the response.
std::unexpected<Error> make_answered_error();

// Deletes the keys of requests after a day. It measures that by the monotonic clock, in intervals
// that all managers count in the store, so no step of a wall clock shortens it.
class RequestExpiry {
 public:
  static constexpr Duration kInterval = std::chrono::hours(1);
  static constexpr size_t kIntervalCount = 24;

  explicit RequestExpiry(KeyValueStore& store) : store_(store) {}

  Status expire_requests(std::chrono::steady_clock::time_point now);

 private:
  Status delete_keys(const std::string& prefix, Revision max_revision);

  KeyValueStore& store_;
  StoredValue intervals_;
  std::chrono::steady_clock::time_point first_read_time_;  // Of intervals_.
};

}  // namespace pairstore
