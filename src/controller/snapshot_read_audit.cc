#include "controller/snapshot_read_audit.h"

#include "base/audit.h"
#include "protocol/volume_rules.h"

namespace pairstore {

void SnapshotReadAudit::record_read(const VolumeCatalog& catalog, const HostTable& hosts,
                                    VolumeId volume_id, CredentialId credential_id) {
  const Volume* volume = catalog.find_by_id(volume_id);
  if (volume == nullptr || !is_snapshot_name(volume->name())) return;
  const TimePoint now = clock_.get_time();
  if (now - period_start_time_ >= kPeriod || readers_.size() == kMaxReaderCount) {
    period_start_time_ = now;
    readers_.clear();
  }
  if (!readers_.emplace(volume_id, credential_id).second) return;
  std::string user_name = kClusterSecretPrincipal;
  if (credential_id != kAdministratorCredentialId) {
    const proto::HostRecord* host = hosts.find_by_credential(credential_id);
    user_name = host != nullptr ? host->name() : format_credential_id(credential_id);
  }
  record_audit_event({.pool_name = pool_name_,
                      .user_name = std::move(user_name),
                      .action = "read the snapshot " + volume->name()});
}

}  // namespace pairstore
