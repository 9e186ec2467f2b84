#include "protocol/request_policy.h"

#include "config/units.h"

namespace pairstore {
namespace {

std::string describe_shelf(const PoolLocator& pool, size_t shelf_index) {
  return shelf_index < pool.get_shelf_count() ? pool.get_pair().shelves[shelf_index].name
                                              : fmt::format("shelf {}", shelf_index);
}

std::string describe_slot(const PoolLocator& pool, size_t shelf_index, int64_t slot_index) {
  return fmt::format("data disk {} of {}", slot_index, describe_shelf(pool, shelf_index));
}

RequestPolicy make_change_policy(std::string action) {
  return {Role::kOperator, std::move(action)};
}

RequestPolicy make_dangerous_policy(std::string action) {
  return {Role::kAdministrator, std::move(action), /*endangers_locked_data=*/true};
}

RequestPolicy get_takeover_policy(const proto::AdminRequest::TakeOver& request) {
  if (request.accept_data_loss()) return make_dangerous_policy("take over, accepting data loss");
  // It gives up the wait for a node that may have newer writes.
  if (request.from_disk_log()) return make_dangerous_policy("take over from the disk log");
  return make_change_policy("take over");
}

RequestPolicy get_replacement_policy(const PoolLocator& pool,
                                     const proto::AdminRequest::AcceptReplacement& request) {
  const std::string action =
      "replace " + describe_slot(pool, request.shelf_index(), request.slot_index());
  return request.accepts_data_loss() ? make_dangerous_policy(action + ", accepting data loss")
                                     : make_change_policy(action);
}

}  // namespace

// The switch has no default, so that a new request does not compile without a policy.
RequestPolicy get_request_policy(const PoolLocator& pool, const proto::AdminRequest& request) {
  using Request = proto::AdminRequest;
  switch (request.operation_case()) {
    case Request::kGetStatus:
    case Request::kGetEvents:
    case Request::kGetActivity:
    case Request::kListLosses:
    case Request::kReadAuditLog:
      return {Role::kReadOnly};
    case Request::kHandOver:
      return make_change_policy("hand the pool to the partner");
    case Request::kTakeOver:
      return get_takeover_policy(request.take_over());
    case Request::kDropMirror:
      return make_change_policy("stop waiting for the mirror");
    case Request::kDisableAutomaticGiveback:
      return make_change_policy("disable the automatic giveback");
    case Request::kTestAlert:
      return make_change_policy("test the watchdog's alert");
    case Request::kRestart:
      return make_change_policy("restart the controller");
    case Request::kResizeJournal:
      return {Role::kAdministrator,
              request.resize_journal().is_check() ? "" : "resize the journal"};
    case Request::kRestartWatchdog:
      return make_change_policy("restart the partner's watchdog");
    case Request::kFailDisk:
      return make_change_policy("fail " + describe_slot(pool, request.fail_disk().shelf_index(),
                                                        request.fail_disk().slot_index()));
    case Request::kAcceptReplacement:
      return get_replacement_policy(pool, request.accept_replacement());
    case Request::kStartScrub:
      return make_change_policy("scrub the disks");
    case Request::kAddShelf:
      return make_change_policy("add " + describe_shelf(pool, request.add_shelf().shelf_index()));
    case Request::kRetireShelf:
      return make_change_policy("retire " +
                                describe_shelf(pool, request.retire_shelf().shelf_index()));
    case Request::kDiscardLosses:
      return make_dangerous_policy("discard the unreadable blocks, accepting data loss");
    case Request::kReloadKeys:
      return {Role::kAdministrator};
    case Request::kRewrapKey:
      return make_dangerous_policy("wrap the pool's key with the newest key");
    // Only a manager's route sends these, or a holder of the cluster secret.
    case Request::kCreatePool:
      return {.action = "create the pool"};
    case Request::kRecordAction:
      return {.action = request.record_action().action()};
    case Request::kAdvanceRequestFence:
    case Request::kRecordRevocations:
    case Request::OPERATION_NOT_SET:
      break;
  }
  return {};
}

RequestPolicy get_request_policy(const PoolLocator& pool, size_t shelf_index,
                                 const ShelfRequest& request) {
  switch (request.opcode) {
    case ShelfOpcode::kInspect:
    case ShelfOpcode::kListDevices:
      return {Role::kReadOnly};
    case ShelfOpcode::kInstallDisk:
      // A manager also checks that the pool does not need the disk.
      return make_change_policy(
          "install " + describe_slot(pool, shelf_index, request.disk_index - kFirstDataDiskIndex));
    case ShelfOpcode::kRestart:
      return make_change_policy("restart " + describe_shelf(pool, shelf_index));
    case ShelfOpcode::kGrowDisks:
      return make_change_policy(fmt::format("grow the data disks of {} to {}",
                                            describe_shelf(pool, shelf_index),
                                            format_size(request.offset)));
    default:
      return {};
  }
}

}  // namespace pairstore
