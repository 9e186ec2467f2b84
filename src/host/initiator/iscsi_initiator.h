// open-iscsi, through iscsiadm and sysfs. Every function but the first blocks.
#pragma once

#include <filesystem>

#include "config/cluster_config.h"

namespace pairstore {

struct IscsiPath {
  std::string target_name;
  Address portal;  // With an IP address.
  uint16_t portal_group_tag = 0;
};

// Returns the link that udev creates for a volume's multipath device.
std::string format_iscsi_device_path(const Uuid& volume_uuid);

// Fails if this process cannot use open-iscsi, or if dm-multipath lacks pairstore's settings.
Status check_iscsi_initiator();

// Logs in with the secrets of host_file, unless the kernel has the session. Fails if the session is
// not logged in afterwards. Also makes it fail its commands as soon as it loses its connection.
Status connect_iscsi_path(const ClusterConfig& host_file, const IscsiPath& path);

// One path of a volume.
struct ScsiDevice {
  std::filesystem::path directory;  // In sysfs.
  uint32_t lun = 0;
  std::string designator;  // See scsi::format_volume_designator().
};

// Returns those of the path's session.
std::vector<ScsiDevice> list_scsi_devices(const IscsiPath& path);
// These two block. multipathd removes the devices from their maps.
Status delete_scsi_device(const ScsiDevice& device);
// Also deletes the node record.
Status disconnect_iscsi_path(const IscsiPath& path);

}  // namespace pairstore
