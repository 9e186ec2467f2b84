#include "manager/pending_refusals.h"

#include <filesystem>
#include <fstream>

#include "config/private_file.h"
#include "manager/catalog/request_digests.h"
#include "manager/catalog/request_records.h"

namespace pairstore {
namespace {

constexpr const char* kRefusalExtension = ".refusal";
constexpr size_t kMaxPendingRefusalCount = 1024;

}  // namespace

PendingRefusals::PendingRefusals(std::string manager_directory, Catalog& catalog,
                                 PoolGateway& pools)
    : directory_(std::move(manager_directory)),
      catalog_(catalog),
      pools_(pools),
      may_have_files_(!list_request_ids().empty()) {}

Status PendingRefusals::store_refusal(const std::string& request_id, const std::string& response,
                                      Duration timeout) {
  if (try_replicate_refusal(request_id, response, timeout) || directory_.empty() ||
      find_refusal(request_id)) {
    return {};
  }
  if (list_request_ids().size() >= kMaxPendingRefusalCount) {
    return make_error(ErrorCode::kUnavailable, "{} refusals already wait for a pool",
                      kMaxPendingRefusalCount);
  }
  Status status = write_private_file(make_path(request_id), response);
  may_have_files_ = true;
  return status;
}

std::optional<std::string> PendingRefusals::find_refusal(const std::string& request_id) const {
  if (directory_.empty()) return std::nullopt;
  std::string response;
  if (std::ifstream file(make_path(request_id)); std::getline(file, response)) return response;
  return std::nullopt;
}

void PendingRefusals::flush_refusals() {
  if (!may_have_files_) return;
  for (const std::string& request_id : list_request_ids()) {
    const std::optional<std::string> response = find_refusal(request_id);
    if (response && !try_replicate_refusal(request_id, *response, kDigestTimeout)) return;
    std::error_code error;
    std::filesystem::remove(make_path(request_id), error);
  }
  // In this order, a concurrent store_refusal() is never missed.
  may_have_files_ = false;
  if (!list_request_ids().empty()) may_have_files_ = true;
}

std::vector<std::string> PendingRefusals::list_request_ids() const {
  std::vector<std::string> request_ids;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(directory_, error)) {
    if (entry.path().extension() == kRefusalExtension) request_ids.push_back(entry.path().stem());
  }
  return request_ids;
}

std::string PendingRefusals::make_path(const std::string& request_id) const {
  return fmt::format("{}/{}{}", directory_, request_id, kRefusalExtension);
}

bool PendingRefusals::try_replicate_refusal(const std::string& request_id,
                                            const std::string& response, Duration timeout) {
  DigestReplicas replicas(catalog_, pools_, request_id);
  const Result<bool> has_digest = replicas.find_digest(timeout);
  return has_digest && (*has_digest || replicas.store_digest(make_request_record(
                                           make_response_key(request_id), response)));
}

}  // namespace pairstore
