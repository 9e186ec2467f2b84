#include "manager/catalog/request_records.h"

#include "protocol/api/json.h"

namespace pairstore {
namespace {

constexpr const char* kIntervalsKey = "request-intervals";
// A request ID starts with two hexadecimal digits, by which a day of keys is read in parts.
constexpr int kIdPrefixCount = 256;

// The changes of one request can have IDs with a suffix that starts with a slash.
std::string make_request_key(const char* prefix, const std::string& request_id) {
  return prefix + request_id.substr(0, request_id.find('/'));
}

// The effect of an ID with a suffix is one of the request's changes. The intents of the others
// would overwrite it under kRequestEffectPrefix.
std::string make_effect_key(const std::string& request_id) {
  return (request_id.contains('/') ? kRequestPrefix : kRequestEffectPrefix) + request_id;
}

}  // namespace

std::string make_response_key(const std::string& request_id) {
  return make_request_key(kResponsePrefix, request_id);
}

void add_request_attempt(Transaction& transaction, const std::string& request_id) {
  if (request_id.empty()) return;
  transaction.expected_revisions[make_response_key(request_id)] = 0;
  transaction.writes[make_request_key(kRequestEffectPrefix, request_id)] = "";
}

void add_request_effect(Transaction& transaction, const std::string& request_id,
                        const std::string& effect) {
  if (request_id.empty()) return;
  add_request_attempt(transaction, request_id);
  const std::string key = make_effect_key(request_id);
  transaction.expected_revisions[key] = 0;
  transaction.writes[key] = effect;
}

Result<std::string> read_request_effect(KeyValueStore& store, const std::string& request_id) {
  if (request_id.empty()) return "";
  const auto values = store.read_keys({make_response_key(request_id), make_effect_key(request_id)});
  if (!values) return forward_error(values);
  if (values->at(0).is_present()) return make_answered_error();
  return values->at(1).value;
}

Status check_request_effect(KeyValueStore& store, const std::string& request_id) {
  const Result<std::string> effect = read_request_effect(store, request_id);
  if (!effect) return forward_error(effect);
  if (request_id.empty() || !effect->empty()) return {};
  return make_error(ErrorCode::kUnavailable,
                    "etcd was restored during the request, so the change may or may not have been "
                    "applied; repeat it");
}

std::unexpected<Error> make_answered_error() {
  return make_error(ErrorCode::kCancelled, "another attempt of the request has been answered");
}

Status RequestExpiry::expire_requests(std::chrono::steady_clock::time_point now) {
  const Result<StoredValue> stored = store_.read_key(kIntervalsKey);
  if (!stored) return forward_error(stored);
  // The earlier revisions of the key. Each was current for at least kInterval.
  std::vector<Revision> revisions;
  if (stored->is_present()) {
    if (stored->revision != intervals_.revision || stored->value != intervals_.value) {
      intervals_ = *stored;
      first_read_time_ = now;
    }
    if (now - first_read_time_ < kInterval) return {};
    revisions = Json::parse(stored->value).get<std::vector<Revision>>();
    revisions.push_back(stored->revision);
  }
  Revision expired_revision = 0;
  if (revisions.size() >= kIntervalCount) {
    expired_revision = revisions.front();
    revisions.erase(revisions.begin());
  }
  const Result<bool> is_committed =
      store_.commit_transaction({.expected_revisions = {{kIntervalsKey, stored->revision}},
                                 .writes = {{kIntervalsKey, format_json(revisions)}}});
  if (!is_committed) return forward_error(is_committed);
  if (!*is_committed || expired_revision == 0) return {};
  Status status = delete_keys(kLostRequestsPrefix, expired_revision);
  for (const char* prefix :
       {kRequestAttemptPrefix, kRequestEffectPrefix, kRequestPrefix, kResponsePrefix}) {
    for (int digits = 0; status && digits < kIdPrefixCount; ++digits) {
      status = delete_keys(fmt::format("{}{:02x}", prefix, digits), expired_revision);
    }
  }
  return status;
}

Status RequestExpiry::delete_keys(const std::string& prefix, Revision max_revision) {
  const Result<StoredValues> values = store_.read_prefix(prefix);
  if (!values) return forward_error(values);
  for (auto value = values->begin(); value != values->end();) {
    Transaction batch;
    for (; value != values->end() && batch.writes.size() < kMaxTransactionSize; ++value) {
      if (value->second.revision > max_revision) continue;
      batch.expected_revisions[prefix + value->first] = value->second.revision;
      batch.writes[prefix + value->first] = std::nullopt;
    }
    if (batch.writes.empty()) break;
    if (const auto result = store_.commit_transaction(batch); !result) return forward_error(result);
  }
  return {};
}

}  // namespace pairstore
