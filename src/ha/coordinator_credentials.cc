// The Coordinator's changes of the keys and tokens in the mailbox record.
#include "ha/coordinator.h"

namespace pairstore {
namespace {

constexpr size_t kMaxRecordedRevocationCount = 8;
constexpr Duration kRecordPollInterval = std::chrono::milliseconds(5);
// The record has two slots on each shelf.
constexpr int kMailboxSlotCount = 2;

// Returns the newest revocations of both lists, the newest first.
std::vector<proto::TokenRevocation> merge_revocations(const auto& stored, const auto& added) {
  std::map<uint64_t, proto::TokenRevocation> by_name;
  for (const auto* revocations : {&stored, &added}) {
    for (const proto::TokenRevocation& revocation : *revocations) {
      proto::TokenRevocation& newest = by_name[revocation.name_digest()];
      if (revocation.version() >= newest.version()) newest = revocation;
    }
  }
  std::vector<proto::TokenRevocation> merged;
  merged.reserve(by_name.size());
  for (const auto& [digest, revocation] : by_name) merged.push_back(revocation);
  std::ranges::stable_sort(merged, std::greater(), &proto::TokenRevocation::version);
  merged.resize(std::min(merged.size(), kMaxRecordedRevocationCount));
  return merged;
}

}  // namespace

Status Coordinator::check_feature_enabled(Feature feature) const {
  if (supports_feature(get_record(), feature)) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "the pool is below feature level {}; upgrade both controllers",
                    get_required_level(feature));
}

Task<Status> Coordinator::record_revocations(
    const proto::AdminRequest::RecordRevocations& request) {
  if (!is_serving()) {
    co_return make_error(ErrorCode::kNotOwner, "{} does not serve the pool", node_.get_name());
  }
  if (Status status = check_feature_enabled(Feature::kTokenRevocations); !status) {
    co_return status;
  }
  const auto merged = merge_revocations(get_record().token_revocations(), request.revocations());
  const auto get_version = &proto::TokenRevocation::version;
  if (!std::ranges::equal(merged, get_record().token_revocations(), {}, get_version, get_version)) {
    ownership_->get_mailbox().update_record([&merged](proto::MailboxRecord& record) {
      record.mutable_token_revocations()->Assign(merged.begin(), merged.end());
    });
  }
  co_return co_await confirm_record(/*needs_every_shelf=*/false);
}

Task<Status> Coordinator::rewrap_key(const proto::AdminRequest::RewrapKey& request) {
  if (!is_serving()) {
    co_return make_error(ErrorCode::kNotOwner, "{} does not serve the pool", node_.get_name());
  }
  if (get_record().wrapped_pool_key().empty()) co_return Status();
  Status status = check_feature_enabled(Feature::kKeyRotation);
  if (!status) co_return status;
  if (request.key_fingerprint() != compute_key_fingerprint(node_.master_keys.newest)) {
    co_return make_error(ErrorCode::kUnavailable, "{} has loaded another key since",
                         node_.get_name());
  }
  const auto wrapped_key = node_.master_keys.rewrap_key(get_record().wrapped_pool_key());
  if (!wrapped_key) co_return forward_error(wrapped_key);
  const bool is_new = *wrapped_key != get_record().wrapped_pool_key();
  for (int count = 0; status && count < kMailboxSlotCount; ++count) {
    ownership_->get_mailbox().update_record([&wrapped_key](proto::MailboxRecord& record) {
      record.set_wrapped_pool_key(*wrapped_key);
    });
    status = co_await confirm_record(/*needs_every_shelf=*/true);
  }
  if (status && is_new) {
    logger_.make_event_logger("protection").log_info("wrapped the pool's key with a new key");
  }
  co_return status;
}

Task<Status> Coordinator::confirm_record(bool needs_every_shelf) {
  const Epoch epoch = ownership_->get_epoch();
  const uint64_t version = get_record().version();
  while (is_serving() && ownership_->get_epoch() == epoch) {
    const Mailbox& mailbox = ownership_->get_mailbox();
    if (needs_every_shelf ? mailbox.is_on_every_shelf(version) : mailbox.is_durable(version)) {
      co_return Status();
    }
    co_await condition_.wait(kRecordPollInterval);
  }
  co_return make_error(ErrorCode::kNotOwner, "{} has stopped serving the pool", node_.get_name());
}

}  // namespace pairstore
