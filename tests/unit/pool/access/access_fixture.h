#pragma once

#include <gmock/gmock.h>

#include <list>

#include "fuzz/fuzz_cluster.h"
#include "protocol/endpoints.h"
#include "protocol/host_protocol.h"

namespace pairstore {

template <typename T>
ErrorCode get_code(const Result<T>& result) {
  return result ? ErrorCode::kOk : result.error().code;
}

// A simulated pair with one volume, which is mapped read-write to the hosts alpha and beta.
class AccessFixture : public testing::Test {
 protected:
  static constexpr VolumeId kVolumeId = fuzz::FuzzCluster::kVolumeId;
  static constexpr const char* kVolumeName = fuzz::FuzzCluster::kVolumeName;

  AccessFixture() {
    cluster_.start_pair();
    for (const proto::HostRecord& host : {alpha_, beta_}) map_volume(host, /*is_read_only=*/false);
  }

  static proto::HostRecord make_host(const std::string& name, CredentialId credential_id,
                                     uint64_t version = 1) {
    proto::HostRecord host;
    host.set_name(name);
    host.set_version(version);
    host.set_credential_id(credential_id);
    return host;
  }

  PoolLocator get_pool_as(const proto::HostRecord& host) {
    ClusterConfig& config = configs_.emplace_back(*fuzz::FuzzCluster::get_pool().cluster);
    config.principal = {host.name(), host.credential_id()};
    config.secret = derive_handshake_key(config.secret, config.principal);
    return {.cluster = &config};
  }

  std::unique_ptr<PoolClient> connect_as(const proto::HostRecord& host,
                                         const std::string& instance_name = "") {
    return create_pool_client(cluster_.get_runtime(), get_pool_as(host),
                              {.instance_name = instance_name, .accepts_deferral = false});
  }

  Status administer(const std::function<void(proto::Command&)>& fill_command) {
    proto::Command command;
    fill_command(command);
    if (command.has_access()) command.mutable_access()->set_volume_name(kVolumeName);
    return cluster_.run_task(administrator_->execute_command(command));
  }

  void put_host(const proto::HostRecord& host) {
    EXPECT_TRUE(
        administer([&](auto& command) { *command.mutable_access()->mutable_put_host() = host; }));
  }

  void map_volume(const proto::HostRecord& host, bool is_read_only) {
    EXPECT_TRUE(administer([&](proto::Command& command) {
      auto& mapping = *command.mutable_access()->mutable_map_volume();
      *mapping.mutable_host() = host;
      mapping.set_is_read_only(is_read_only);
    }));
  }

  Status lift_fence(const std::string& writer_name) {
    return administer(
        [&](auto& command) { command.mutable_access()->set_unfence_writer_name(writer_name); });
  }

  Status attach_volume(PoolClient& client, bool is_forced = false) {
    return cluster_.run_task(client.attach_volume(kVolumeId, is_forced));
  }

  Status detach_client(PoolClient& client) {
    return cluster_.run_task(client.close_session(std::chrono::seconds(5)));
  }

  Task<Status> start_write(PoolClient& client) {
    Completion<Status> completion;
    client.write(kVolumeId, 0, sector_, completion.make_callback());
    co_return co_await completion;
  }

  Task<Status> start_read(PoolClient& client) {
    Completion<Status> completion;
    client.read(kVolumeId, 0, sector_, completion.make_callback());
    co_return co_await completion;
  }

  ErrorCode write_sector(PoolClient& client) {
    return get_code(cluster_.run_task(start_write(client)));
  }
  ErrorCode read_sector(PoolClient& client) {
    return get_code(cluster_.run_task(start_read(client)));
  }

  // Starts writes that the volume's limit holds in the controller, and returns the last one.
  Task<Status> queue_writes(PoolClient& client) {
    EXPECT_TRUE(administer([](proto::Command& command) {
      command.mutable_set_volume_limits()->set_name(kVolumeName);
      command.mutable_set_volume_limits()->mutable_limits()->set_requests_per_second(1);
    }));
    Task<Status> first = start_write(client);
    Task<Status> last = start_write(client);
    EXPECT_TRUE(cluster_.run_task(std::move(first)));
    EXPECT_TRUE(last.is_running());
    return last;
  }

  struct RawConnection {
    std::unique_ptr<Connection> connection;
    bool is_announced = false;
    std::optional<ErrorCode> result;  // Of the last reply, or of the connection.
  };

  // Returns once the controller has accepted or refused the connection.
  std::unique_ptr<RawConnection> open_raw(const Endpoint& endpoint, Service service) {
    auto raw = std::make_unique<RawConnection>();
    Runtime& runtime = cluster_.get_runtime();
    raw->connection = open_connection(runtime, runtime, endpoint, service);
    const auto handle_frame = [&raw = *raw](FrameType type, ByteSpan body) {
      raw.is_announced = true;
      const auto reply = consume_struct<HostReply>(body);
      if (type == FrameType::kHostReply && reply) raw.result = reply->status;
    };
    raw->connection->set_callbacks(
        {.on_frame = handle_frame,
         .on_close = [&raw = *raw](const Error& error) { raw.result = error.code; }});
    cluster_.run_until([&raw] { return raw->is_announced || raw->result; });
    return raw;
  }

  std::optional<ErrorCode> send_raw(RawConnection& raw, const HostRequest& request,
                                    ByteSpan payload = {}) {
    raw.result.reset();
    raw.connection->send_frame(FrameType::kHostRequest, {view_struct_bytes(request), payload});
    cluster_.run_until([&raw] { return raw.result.has_value(); });
    return raw.result;
  }

  std::list<ClusterConfig> configs_;
  Bytes sector_ = Bytes(kSectorSize);
  fuzz::FuzzCluster cluster_;
  std::unique_ptr<PoolClient> administrator_ =
      create_pool_client(cluster_.get_runtime(), fuzz::FuzzCluster::get_pool());
  proto::HostRecord alpha_ = make_host("alpha", 0xa);
  proto::HostRecord beta_ = make_host("beta", 0xb);
};

}  // namespace pairstore
