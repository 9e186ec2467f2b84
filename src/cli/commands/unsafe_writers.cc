#include "cli/commands/unsafe_writers.h"

#include <fmt/ranges.h>

#include "manager/admin/admin_client.h"
#include "protocol/writer_name.h"

namespace pairstore {
namespace {

constexpr Duration kWriterQueryTimeout = std::chrono::seconds(5);

struct UnsafeWriters {
  std::vector<std::string> errors;
  std::vector<std::string> warnings;
};

void check_unshared_volume(const std::string& name, std::span<const WriterIdentity> writers,
                           UnsafeWriters& result) {
  for (const WriterIdentity& writer : writers) {
    if (!are_rival_writers(writers.front(), writer)) continue;
    result.errors.push_back(fmt::format(
        "volume '{0}' is attached for writing by {1} and by {2} of host '{3}'; stop one, or run "
        "'pairstore volume share {0}' and allow duplicate writes",
        name, describe_writer_kind(writers.front()), describe_writer_kind(writer),
        writer.host_name));
  }
}

void check_shared_volume(const proto::VolumeInfo& volume, std::span<const WriterIdentity> writers,
                         UnsafeWriters& result) {
  for (const auto& mapping : volume.access().mappings()) {
    if (mapping.is_read_only() || mapping.allows_duplicate_writes()) continue;
    const bool has_gateway = std::ranges::any_of(writers, [&mapping](const WriterIdentity& writer) {
      return writer.is_gateway() && writer.host_name == mapping.host_name();
    });
    (has_gateway ? result.errors : result.warnings)
        .push_back(fmt::format("{2} of host '{1}' needs 'pairstore volume map {0} {1} "
                               "--allow-duplicate-writes' to write the shared volume '{0}'",
                               volume.name(), mapping.host_name(),
                               has_gateway ? "the attached gateway" : "a gateway"));
  }
  // The pool does not store the option for these yet. They keep writing until they stop.
  for (const WriterIdentity& writer : writers) {
    if (!writer.is_gateway() || !writer.is_administrator()) continue;
    result.warnings.push_back(
        fmt::format("the next start of the gateway {1} needs this release and 'pairstore attach "
                    "--allow-duplicate-writes' to write the shared volume '{0}'",
                    volume.name(), format_writer_name(writer)));
  }
}

Task<> check_pool_writers(Runtime& runtime, PoolLocator pool, UnsafeWriters& result) {
  proto::Query query;
  query.set_omits_snapshots(true);
  const auto contents = co_await send_pool_query(runtime, pool, query, kWriterQueryTimeout);
  if (!contents) {
    result.warnings.push_back(fmt::format("cannot check the writers of {}: {}",
                                          pool.get_pool().name, contents.error().message));
    co_return;
  }
  for (const proto::VolumeInfo& volume : contents->volumes()) {
    if (volume.has_single_writers()) co_return;
    std::vector<WriterIdentity> writers;
    for (const auto& writer : volume.access().writers()) {
      writers.push_back(get_stored_identity(writer, writer.name()));
    }
    if (volume.access().is_shared()) {
      check_shared_volume(volume, writers, result);
    } else if (!volume.access().writer_host_name().empty()) {
      check_unshared_volume(volume.name(), writers, result);
    }
  }
}

}  // namespace

Task<Status> check_upgraded_writers(Runtime& runtime, std::vector<PoolLocator> pools,
                                    std::function<void(const std::string&)> report_warning) {
  UnsafeWriters result;
  std::vector<Task<>> checks;
  checks.reserve(pools.size());
  for (const PoolLocator& pool : pools) checks.push_back(check_pool_writers(runtime, pool, result));
  for (const Task<>& check : checks) co_await check;
  for (const std::string& warning : result.warnings) report_warning("warning: " + warning);
  if (result.errors.empty()) co_return Status();
  co_return make_error(ErrorCode::kFailedPrecondition,
                       "no controller has restarted, because these writers could not attach again "
                       "after the upgrade:\n  {}",
                       fmt::join(result.errors, "\n  "));
}

}  // namespace pairstore
