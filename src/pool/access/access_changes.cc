#include "pool/access/access_changes.h"

#include <fmt/ranges.h>

#include <ranges>
#include <set>

#include "pool/protection/protection_queries.h"
#include "protocol/host_rules.h"
#include "protocol/writer_name.h"

namespace pairstore {
namespace {

std::string describe_detach(const PoolState& state, ClientId client_id) {
  std::string volume_names;
  for (const VolumeId id : state.get_access().get_claims().list_session_volumes(client_id)) {
    volume_names += " " + state.get_catalog().find_by_id(id)->name();
  }
  return volume_names.empty() ? "" : "detach" + volume_names;
}

std::string describe_fencing(const PoolState& state, const Volume* volume) {
  if (volume == nullptr) return "";
  std::set<std::string> writer_names;
  for (const WriterIdentity& writer : state.get_access().get_claims().list_writers(volume->id())) {
    writer_names.insert(format_holder_name(writer));
  }
  if (writer_names.empty()) return "";
  return fmt::format(", taking {} from {}", volume->name(), fmt::join(writer_names, " and "));
}

std::string describe_host(const proto::HostRecord& host) {
  if (is_host_deleted(host)) return fmt::format("delete host {}", host.name());
  return fmt::format("register host {} with credential ID {:016x} and {}", host.name(),
                     host.credential_id(), format_stock_identity(host));
}

// Lists the volumes of items, and the snapshots that have mappings.
template <typename Items>
std::string describe_move_items(const Items& items) {
  std::vector<std::string> descriptions;
  for (const proto::MoveItem& item : items) {
    const proto::VolumeAccess& access = item.access();
    if (item.kind() != proto::MoveItem::VOLUME && access.mappings().empty()) continue;
    std::string& text = descriptions.emplace_back(item.name());
    if (access.is_shared()) text += ", shared";
    for (const proto::VolumeAccess::Mapping& mapping : access.mappings()) {
      text += fmt::format(", mapped to {} {}", mapping.host_name(),
                          mapping.is_read_only() ? "read-only" : "read-write");
    }
    if (!access.writer_host_name().empty()) text += ", claimed by " + access.writer_host_name();
    if (!access.fences().empty()) text += fmt::format(", with {} fences", access.fences_size());
  }
  return fmt::format("{}", fmt::join(descriptions, "; "));
}

std::string describe_move_command(const PoolState& state, const proto::MoveCommand& command) {
  if (const proto::MoveExport* move = state.get_exports().find_export(command.move_id())) {
    const std::string& pool_name = move->destination().pool_name();
    if (command.has_commit_export()) {
      return fmt::format("move to pool {}: {}", pool_name, fmt::join(move->volume_names(), "; "));
    }
    if (command.has_revert_export() && is_in_cutover(*move)) {
      return fmt::format("revert the move to pool {}: {}", pool_name,
                         describe_move_items(move->retained_items()));
    }
  }
  const ImportTable& imports = state.get_imports();
  const auto& moves =
      command.has_abandon_import() ? imports.get_activations() : imports.get_imports();
  const auto entry = moves.find(command.move_id());
  if (entry == moves.end()) return "";
  const proto::Import& move = entry->second;
  if (command.has_abandon_import()) {
    return fmt::format("abandon and unmap the copies from pool {}: {}", move.source_pool_name(),
                       fmt::join(move.volume_names(), "; "));
  }
  if (!command.has_activate_import() || move.state() != proto::Import::COPYING) return "";
  return fmt::format(
      "move from pool {}: {}", move.source_pool_name(),
      describe_move_items(std::views::transform(move.images(), &proto::MoveImage::item)));
}

std::string describe_access_command(const PoolState& state, const proto::AccessCommand& command,
                                    ClientId client_id) {
  const std::string& name = command.volume_name();
  switch (command.operation_case()) {
    case proto::AccessCommand::kAttachVolume: {
      const Volume* volume = state.get_catalog().find_by_id(command.attach_volume().volume_id());
      if (volume == nullptr) return "";
      const auto& replaced_names = command.attach_volume().replaced_writer_names();
      // A gateway repeats its attach for each connection that writes.
      if (replaced_names.empty() && !command.attach_volume().is_forced() &&
          !state.get_access().get_claims().is_new_writer(volume->id(), client_id)) {
        return "";
      }
      return "attach " + volume->name() +
             (replaced_names.empty()
                  ? ""
                  : fmt::format(", replacing {}", fmt::join(replaced_names, " and "))) +
             (command.attach_volume().is_forced() ? describe_fencing(state, volume) : "");
    }
    case proto::AccessCommand::kPutHost:
      return describe_host(command.put_host());
    case proto::AccessCommand::kMapVolume:
      return fmt::format(
          "map {} to {} {}{}", name, command.map_volume().host().name(),
          command.map_volume().is_read_only() ? "read-only" : "read-write",
          command.map_volume().allows_duplicate_writes() ? ", allowing duplicate writes" : "");
    case proto::AccessCommand::kUnmapHostName:
      return fmt::format("unmap {} from {}", name, command.unmap_host_name());
    case proto::AccessCommand::kIsShared:
      return fmt::format("{} {}", command.is_shared() ? "share" : "unshare", name);
    case proto::AccessCommand::kWriterHostName:
      return fmt::format("set the writer of {} to '{}'{}", name, command.writer_host_name(),
                         describe_fencing(state, state.get_catalog().find_by_name(name)));
    case proto::AccessCommand::kUnfenceWriterName:
      return fmt::format("lift the fence of {} from {}", command.unfence_writer_name(), name);
    case proto::AccessCommand::kClearPersistentReservation:
      return "clear the persistent reservation of " + name;
    default:
      return "";
  }
}

}  // namespace

std::string describe_access_change(const PoolState& state, const proto::Command& command,
                                   ClientId client_id) {
  if (command.access().has_release_claims() ||
      (command.has_close_session() && !command.close_session().keeps_claims())) {
    return describe_detach(state, client_id);
  }
  if (command.has_move()) return describe_move_command(state, command.move());
  if (command.has_protection()) {
    return describe_protection_command(state.get_catalog(), command.protection());
  }
  if (command.create_volume().is_shared()) return "share " + command.create_volume().name();
  const VolumeCatalog& catalog = state.get_catalog();
  if (command.has_delete_volume()) {
    const std::string& name = command.delete_volume().name();
    return "delete " + name + describe_fencing(state, catalog.find_by_name(name));
  }
  if (command.has_delete_snapshot()) {
    return fmt::format("delete snapshot {} of {}", command.delete_snapshot().name(),
                       fmt::join(command.delete_snapshot().volume_names(), " "));
  }
  if (command.has_restore_snapshot() && command.is_forced()) {
    std::string action = "restore snapshot " + command.restore_snapshot().name();
    for (const std::string& name : command.restore_snapshot().volume_names()) {
      action += describe_fencing(state, catalog.find_by_name(name));
    }
    return action;
  }
  return describe_access_command(state, command.access(), client_id);
}

}  // namespace pairstore
