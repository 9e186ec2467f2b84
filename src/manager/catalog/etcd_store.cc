#include <absl/strings/escaping.h>

#include <atomic>
#include <mutex>
#include <thread>

#include "config/tls_config.h"
#include "manager/catalog/key_value_store.h"
#include "protocol/api/etcd_members.h"
#include "protocol/api/messages.h"

namespace pairstore {
namespace {

// The number is the version of the catalog's format.
constexpr std::string_view kRootPrefix = "/pairstore/1/";
constexpr const char* kProbeKey = "probe";
// etcd's ErrGRPCNoSpace, whose gRPC code also stands for too many requests.
constexpr const char* kQuotaErrorText = "database space exceeded";
constexpr Duration kMemberTimeout = std::chrono::seconds(4);
// Members are tried in turn for this long, which outlasts an election.
constexpr Duration kRetryPeriod = std::chrono::seconds(5);
constexpr Duration kRetryInterval = std::chrono::milliseconds(20);

std::string encode_key(const std::string& key) {
  return absl::Base64Escape(std::string(kRootPrefix) + key);
}

std::string decode_base64(const std::string& text) {
  std::string bytes;
  if (!absl::Base64Unescape(text, &bytes)) throw std::invalid_argument("invalid Base64");
  return bytes;
}

// The gateway omits members that are empty, zero or false, and writes 64-bit integers as strings.
struct TransactionReply {
  bool has_succeeded = false;
  StoredValues values;   // Of all range requests.
  size_t key_count = 0;  // The same.
  Revision store_revision = 0;
  uint64_t raft_term = 0;
};

Result<TransactionReply> parse_reply(const std::string& text) try {
  Json reply = Json::parse(text);
  TransactionReply result{.has_succeeded = reply.value("succeeded", false)};
  result.store_revision = std::stoull(reply.at("header").value("revision", "0"));
  result.raft_term = std::stoull(reply.at("header").value("raft_term", "0"));
  for (Json& response : reply["responses"]) {
    if (!response.contains("response_range")) continue;
    Json& range = response["response_range"];
    result.key_count += std::stoull(range.value("count", "0"));
    for (const Json& entry : range["kvs"]) {
      result.values[decode_base64(entry.at("key")).substr(kRootPrefix.size())] = {
          .value = decode_base64(entry.value("value", "")),
          .revision = std::stoull(entry.at("mod_revision").get<std::string>())};
    }
  }
  return result;
} catch (const std::exception& error) {
  return make_error(ErrorCode::kProtocolError,
                    "the transaction reply of {} bytes cannot be parsed: {}", text.size(),
                    error.what());
}

class EtcdStore final : public KeyValueStore {
 public:
  EtcdStore(const ClusterConfig& config, const std::string& manager_name)
      : members_(config.etcd_members),
        identity_(get_tls_options(config, manager_name)),
        idle_clients_(members_.size()),
        is_verified_(members_.size()) {
    for (EtcdMemberConfig& member : members_) {
      member.address = add_tls_options(config, member.name, member.address);
    }
  }

  Result<std::vector<StoredValue>> read_keys(const std::vector<std::string>& keys) override {
    Json request;
    for (const std::string& key : keys) {
      request["success"].emplace_back()["request_range"]["key"] = encode_key(key);
    }
    auto reply = send_transaction(request);
    if (!reply) return forward_error(reply);
    std::vector<StoredValue> values;
    values.reserve(keys.size());
    for (const std::string& key : keys) values.push_back(reply->values[key]);
    return values;
  }

  Result<StoredValues> read_changes(const std::string& prefix, Revision known_revision) override {
    Json request;
    request["success"][0]["request_range"] = {{"key", encode_key(prefix)},
                                              {"range_end", encode_key(get_prefix_end(prefix))},
                                              {"min_mod_revision", known_revision + 1}};
    auto reply = send_transaction(request);
    if (!reply) return forward_error(reply);
    StoredValues values;
    for (auto& [key, value] : reply->values) {
      if (key.starts_with(prefix)) values[key.substr(prefix.size())] = std::move(value);
    }
    return values;
  }

  Result<size_t> count_keys(const std::string& first_key, const std::string& end_key) override {
    Json request;
    request["success"][0]["request_range"] = {
        {"key", encode_key(first_key)}, {"range_end", encode_key(end_key)}, {"count_only", true}};
    const auto reply = send_transaction(request);
    if (!reply) return forward_error(reply);
    return reply->key_count;
  }

  Result<bool> commit_transaction(const Transaction& transaction) override {
    Json request = Json::object();
    for (const auto& [key, revision] : transaction.expected_revisions) {
      request["compare"].push_back(
          {{"key", encode_key(key)}, {"target", "MOD"}, {"mod_revision", revision}});
    }
    for (const auto& [key, value] : transaction.expected_values) {
      request["compare"].push_back(
          {{"key", encode_key(key)}, {"target", "VALUE"}, {"value", absl::Base64Escape(value)}});
    }
    for (const auto& [key, value] : transaction.writes) {
      Json& write =
          request["success"].emplace_back()[value ? "request_put" : "request_delete_range"];
      write["key"] = encode_key(key);
      if (value) write["value"] = absl::Base64Escape(*value);
    }
    const auto reply = send_transaction(request, transaction.expected_interruption_count);
    if (!reply) return forward_error(reply);
    const auto is_put = [](const auto& write) { return write.second.has_value(); };
    if (std::ranges::any_of(transaction.writes, is_put)) is_full_ = false;
    return reply->has_succeeded;
  }

  [[nodiscard]] uint64_t get_interruption_count() const override { return interruption_count_; }
  [[nodiscard]] bool is_full() const override { return is_full_; }

 private:
  Result<TransactionReply> send_transaction(
      const Json& request, std::optional<uint64_t> expected_interruption_count = std::nullopt) {
    const std::string body = format_json(request);
    const auto deadline = std::chrono::steady_clock::now() + kRetryPeriod;
    const size_t first_index = preferred_index_;
    for (size_t attempt = 0;; ++attempt) {
      const size_t index = (first_index + attempt) % members_.size();
      if (expected_interruption_count && *expected_interruption_count != interruption_count_) {
        return make_error(ErrorCode::kStaleRequest, "etcd may have restarted");
      }
      const Revision previous_revision = highest_revision_;
      const Status verified = verify_member(index);
      Result<TransactionReply> reply =
          verified ? send_to_member(index, body) : forward_error(verified);
      // The alarm applies to every member. An earlier attempt may have been applied.
      if (!reply && reply.error().code == ErrorCode::kNoSpace) {
        is_full_ = true;
        return make_error(ErrorCode::kUnavailable, "{}", kFullStoreMessage);
      }
      detect_interruption(reply, previous_revision);
      if (reply) {
        preferred_index_ = index;
        return reply;
      }
      is_verified_[index] = false;
      if (reply.error().code == ErrorCode::kFailedPrecondition) {
        return make_error(ErrorCode::kUnavailable, "the catalog is unavailable: {}",
                          reply.error().message);
      }
      if (attempt + 1 >= members_.size() && std::chrono::steady_clock::now() >= deadline) {
        return make_error(ErrorCode::kUnavailable,
                          "the catalog is unavailable: {} at {}: {}; check that a majority of the "
                          "etcd members is running",
                          members_[index].name, members_[index].address.to_string(),
                          reply.error().message);
      }
      std::this_thread::sleep_for(kRetryInterval);
    }
  }

  // A restart breaks the idle connections and starts a new term. A member that is reverted with its
  // memory may do neither, but repeats revisions. previous_revision is from before the request.
  void detect_interruption(const Result<TransactionReply>& reply, Revision previous_revision) {
    const std::scoped_lock lock(mutex_);
    if (!reply || reply->raft_term != raft_term_ || reply->store_revision < previous_revision) {
      ++interruption_count_;
      highest_revision_ = 0;
    }
    if (!reply) return;
    raft_term_ = reply->raft_term;
    highest_revision_ = std::max(highest_revision_.load(), reply->store_revision);
  }

  // The members of two clusters would give two managers different catalogs.
  Status verify_member(size_t index) {
    if (members_.size() == 1 || is_verified_[index]) return {};
    const auto client = HttpClient::connect(members_[index].address, kMemberTimeout, &identity_);
    Status status = client ? check_etcd_member_count(**client, members_[index], members_.size())
                           : forward_error(client);
    if (status) status = compare_with_majority(index);
    is_verified_[index] = status.has_value();
    return status;
  }

  // A member that has missed a restore of the others can rejoin them with other keys. It then gives
  // the same write another revision.
  Status compare_with_majority(size_t index) {
    const std::string nonce = generate_random_hex(8);
    Json write;
    write["success"][0]["request_put"] = {{"key", encode_key(kProbeKey)},
                                          {"value", absl::Base64Escape(nonce)}};
    const Result<TransactionReply> written = send_to_member(index, format_json(write));
    if (!written) return forward_error(written);
    Json read;
    read["success"][0]["request_range"] = {{"key", encode_key(kProbeKey)},
                                           {"revision", written->store_revision}};
    size_t equal_count = 1;
    for (size_t offset = 1; offset < members_.size(); ++offset) {
      auto reply = send_to_member((index + offset) % members_.size(), format_json(read));
      if (!reply || reply->values[kProbeKey].value != nonce ||
          reply->values[kProbeKey].revision != written->store_revision)
        continue;
      if (++equal_count > members_.size() / 2) return {};
    }
    return make_error(
        ErrorCode::kUnavailable,
        "only {} of {} members confirm its revision {}, so it may have missed a restore",
        equal_count, members_.size(), written->store_revision);
  }

  Result<TransactionReply> send_to_member(size_t index, const std::string& body) {
    Result<std::unique_ptr<HttpClient>> client = acquire_client(index);
    if (!client) return forward_error(client);
    const auto result = (*client)->send_request({.method = "POST",
                                                 .target = "/v3/kv/txn",
                                                 .headers = {{"Content-Type", kJsonContentType}},
                                                 .body = body});
    if (const std::scoped_lock lock(mutex_); result) {
      if (result->keeps_connection) idle_clients_[index].push_back(std::move(*client));
    } else {
      idle_clients_[index].clear();
      return forward_error(result);
    }
    if (result->status == 200) return parse_reply(result->body);
    return make_error(
        result->body.contains(kQuotaErrorText) ? ErrorCode::kNoSpace : ErrorCode::kUnavailable,
        "HTTP status {}: {:.200}", result->status, result->body);
  }

  Result<std::unique_ptr<HttpClient>> acquire_client(size_t index) {
    if (const std::scoped_lock lock(mutex_); !idle_clients_[index].empty()) {
      std::unique_ptr<HttpClient> client = std::move(idle_clients_[index].back());
      idle_clients_[index].pop_back();
      return client;
    }
    return HttpClient::connect(members_[index].address, kMemberTimeout, &identity_);
  }

  std::vector<EtcdMemberConfig> members_;
  const TlsOptions identity_;
  std::atomic<size_t> preferred_index_ = 0;
  std::atomic<uint64_t> interruption_count_ = 0;
  std::atomic<Revision> highest_revision_ = 0;  // Since the last interruption.
  std::atomic<bool> is_full_ = false;
  std::mutex mutex_;
  uint64_t raft_term_ = 0;
  // By member. There is at most one for each calling thread.
  std::vector<std::vector<std::unique_ptr<HttpClient>>> idle_clients_;
  std::vector<std::atomic<bool>> is_verified_;  // By member, since its last failure.
};

}  // namespace

std::unique_ptr<KeyValueStore> create_etcd_store(const ClusterConfig& config,
                                                 const std::string& manager_name) {
  return std::make_unique<EtcdStore>(config, manager_name);
}

}  // namespace pairstore
