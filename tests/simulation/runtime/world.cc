#include "simulation/runtime/world.h"

#include <algorithm>

#include "simulation/runtime/simulated_worker.h"

namespace pairstore::simulation {
namespace {

// All loops of a process are one, so a released stream stays where it is. While it is paused, it
// reports neither data nor its end.
struct PausedStream final : PortableStream, StreamHandler {
  explicit PausedStream(std::unique_ptr<Stream> paused) : stream(std::move(paused)) {
    stream->set_handler(*this);
  }

  size_t handle_data(ByteSpan /*data*/) override { std::abort(); }
  void handle_close(const Error& /*error*/) override { std::abort(); }

  std::unique_ptr<Stream> stream;
};

}  // namespace

Process::Process(World& world, Machine& machine, std::string name)
    : world_(world), machine_(machine), name_(std::move(name)), loop_(world) {}

void Process::kill() {
  PAIRSTORE_CHECK(!loop_.is_in_callback());
  world_.get_network().close_sockets(loop_, machine_.is_powered_on());
  machine_.get_storage().close_files(loop_);
  while (!objects_.empty()) objects_.pop_back();
  worker_count_ = 0;
  loop_.discard_events();
  resume();
}

void Process::stall_worker(size_t worker_index, Duration duration) {
  if (worker_index < worker_count_) stall_end_times_[worker_index] = get_time() + duration;
}

Duration Process::get_unix_time() const {
  constexpr std::chrono::sys_days kStartDate = std::chrono::January / 1 / 2030;
  return kStartDate.time_since_epoch() + world_.get_elapsed_time() + wall_clock_offset_;
}

std::unique_ptr<Timer> Process::create_timer(Callback<> on_expiry) {
  return loop_.create_timer(std::move(on_expiry));
}

std::unique_ptr<Stream> Process::connect(const Address& address) {
  return connect_on_plane(NetworkPlane::kMain, address);
}

Result<std::unique_ptr<DatagramSocket>> Process::open_datagram_socket(const Address& local_address,
                                                                      const Address& peer_address) {
  return world_.get_network().open_datagram_socket(machine_, NetworkPlane::kMain, local_address,
                                                   peer_address);
}

Result<std::unique_ptr<DatagramSocket>> Process::LinkNetwork::open_datagram_socket(
    const Address& local_address, const Address& peer_address) {
  return process_.world_.get_network().open_datagram_socket(
      process_.machine_, NetworkPlane::kPairLink, local_address, peer_address);
}

std::unique_ptr<Stream> Process::connect_on_plane(NetworkPlane plane, const Address& address) {
  return world_.get_network().connect(machine_, loop_, plane, address);
}

Result<std::unique_ptr<Listener>> Process::listen(const Address& address,
                                                  Callback<std::unique_ptr<Stream>> on_accept) {
  return world_.get_network().listen(machine_, loop_, address, std::move(on_accept));
}

std::vector<ConnectionSample> Process::sample_connections() {
  return world_.get_network().sample_connections(loop_);
}

// The workers' connections are on loop_ too.
std::vector<TrafficSample> Process::sample_process_traffic() {
  const auto previous_samples = std::exchange(traffic_by_connection_, {});
  for (const ConnectionSample& sample : sample_connections()) {
    const auto entry = previous_samples.find(sample.id);
    const TrafficSample previous =
        entry == previous_samples.end() ? TrafficSample() : entry->second;
    TrafficSample& total = traffic_by_address_[sample.server_address];
    total.sent_bytes += sample.acknowledged_bytes - previous.sent_bytes;
    total.received_bytes += sample.received_bytes - previous.received_bytes;
    traffic_by_connection_[sample.id] = {.sent_bytes = sample.acknowledged_bytes,
                                         .received_bytes = sample.received_bytes};
  }
  std::vector<TrafficSample> samples;
  samples.reserve(traffic_by_address_.size());
  for (const auto& [address, total] : traffic_by_address_) {
    samples.push_back({address, total.sent_bytes, total.received_bytes});
  }
  return samples;
}

Result<std::unique_ptr<DiskFile>> Process::open_disk_file(const std::string& path,
                                                          uint64_t size_if_created) {
  return machine_.get_storage().open_disk_file(loop_, path, size_if_created);
}

Result<std::unique_ptr<MappedRegion>> Process::map_file(const std::string& path, uint64_t offset,
                                                        size_t length) {
  return machine_.get_storage().map_file(path, offset, length);
}

uint64_t Process::generate_random() { return world_.get_random().draw_bits(); }

uint64_t Process::get_boot_id() const { return machine_.get_boot_id(); }

Result<std::unique_ptr<WorkerLoop>> Process::start_worker() {
  if (worker_count_ == stall_end_times_.size()) stall_end_times_.emplace_back();
  TimePoint& stall_end_time = stall_end_times_[worker_count_++] = TimePoint::min();
  return create_simulated_worker(*this, world_.get_random(), world_.get_thread_conditions(),
                                 stall_end_time);
}

std::unique_ptr<WorkerLoop> Process::share_worker(WorkerLoop& worker) {
  return share_simulated_worker(worker, world_.get_random(), world_.get_thread_conditions());
}

std::unique_ptr<PortableStream> Process::release_stream(std::unique_ptr<Stream>& stream) {
  return std::make_unique<PausedStream>(std::move(stream));
}

Result<std::unique_ptr<Stream>> Process::resume_stream(std::unique_ptr<PortableStream> stream) {
  return std::move(dynamic_cast<PausedStream&>(*stream).stream);
}

Machine::Machine(World& world, std::string name)
    : world_(world),
      name_(std::move(name)),
      boot_id_(world.get_random().draw_bits()),
      storage_(world) {}

Process& Machine::add_process(std::string name) {
  return processes_.emplace_back(world_, *this, std::move(name));
}

void Machine::power_off() {
  is_powered_on_ = false;
  world_.get_network().handle_power_change(*this);
  for (Process& process : processes_) process.kill();
  storage_.lose_unsynced_writes();
  boot_id_ = world_.get_random().draw_bits();
}

void Machine::power_on() {
  is_powered_on_ = true;
  world_.get_network().handle_power_change(*this);
}

World::~World() {
  for (Machine& machine : machines_) {
    for (Process& process : machine.get_processes()) process.kill();
  }
}

Machine& World::add_machine(std::string name) {
  PAIRSTORE_CHECK(std::ranges::count(machines_, name, &Machine::get_name) == 0);
  return machines_.emplace_back(*this, std::move(name));
}

Process* World::find_current_process() {
  for (Machine& machine : machines_) {
    for (Process& process : machine.get_processes()) {
      if (process.get_event_loop().is_in_callback()) return &process;
    }
  }
  return nullptr;
}

}  // namespace pairstore::simulation
