// Simulated machines for tests of code that uses only Runtime:
//
//   simulation::World world;
//   simulation::Process& server = world.add_process("server");  // A Runtime.
//   server.adopt_object(start_server(server));
//   EXPECT_TRUE(world.run_until([&] { return has_reply; }));
//   server.kill();
//   server.adopt_object(start_server(server));  // A restart, with the same files.
//
// No fault occurs unless the test injects it. The World must outlive all objects that use it.
#pragma once

#include <deque>
#include <list>
#include <string>

#include "runtime/runtime.h"
#include "simulation/runtime/simulated_network.h"
#include "simulation/runtime/simulated_worker.h"
#include "simulation/runtime/storage.h"

namespace pairstore::simulation {

class World;

class Process final : public Runtime {
 public:
  Process(World& world, Machine& machine, std::string name);

  [[nodiscard]] const std::string& get_name() const { return name_; }
  Machine& get_machine() { return machine_; }
  EventLoop& get_event_loop() { return loop_; }
  // Its connections use NetworkPlane::kPairLink.
  Network& get_link_network() { return link_network_; }

  // Keeps object until the process is killed.
  template <typename T>
  T& adopt_object(std::unique_ptr<T> object) {
    T& reference = *object;
    objects_.emplace_back(std::move(object));
    return reference;
  }

  // freeze() and resume() simulate SIGSTOP and SIGCONT: the kernel still accepts connections and
  // completes disk operations.
  void freeze() { loop_.set_frozen(true); }
  void resume() { loop_.set_frozen(false); }
  // Delays what is posted to one worker, as if its thread were not scheduled. Workers are numbered
  // in the order of their start. Does nothing if there is no such worker.
  void stall_worker(size_t worker_index, Duration duration);
  // Simulates SIGKILL, and destroys the adopted objects. Other existing timers, streams, listeners
  // and disk files never call back again. The Process can be used again at once, as its own
  // restart. Not allowed inside a callback of this process.
  void kill();

  [[nodiscard]] TimePoint get_time() const override { return loop_.get_time(); }
  [[nodiscard]] Duration get_unix_time() const override;
  // Sets the difference between this process's wall clock and the World's. It survives a kill.
  void set_wall_clock_offset(Duration offset) { wall_clock_offset_ = offset; }
  std::unique_ptr<Timer> create_timer(Callback<> on_expiry) override;
  std::unique_ptr<Stream> connect(const Address& address) override;
  Result<std::unique_ptr<Listener>> listen(const Address& address,
                                           Callback<std::unique_ptr<Stream>> on_accept) override;
  Result<std::unique_ptr<DatagramSocket>> open_datagram_socket(
      const Address& local_address, const Address& peer_address) override;
  std::unique_ptr<Listener> watch_datagram_socket(DatagramSocket& socket,
                                                  Callback<> on_readable) override {
    return SimulatedNetwork::watch_datagram_socket(*this, socket, std::move(on_readable));
  }
  Result<std::unique_ptr<DiskFile>> open_disk_file(const std::string& path,
                                                   uint64_t size_if_created) override;
  Result<std::unique_ptr<DiskFile>> duplicate_disk_file(const DiskFile& file) override {
    return Storage::duplicate_disk_file(loop_, file);
  }
  Result<std::unique_ptr<MappedRegion>> map_file(const std::string& path, uint64_t offset,
                                                 size_t length) override;
  std::vector<ConnectionSample> sample_connections() override;
  std::vector<TrafficSample> sample_process_traffic() override;
  uint64_t generate_random() override;
  [[nodiscard]] uint64_t get_boot_id() const override;
  Result<std::unique_ptr<WorkerLoop>> start_worker() override;
  std::unique_ptr<WorkerLoop> share_worker(WorkerLoop& worker) override;
  std::unique_ptr<PortableStream> release_stream(std::unique_ptr<Stream>& stream) override;
  Result<std::unique_ptr<Stream>> resume_stream(std::unique_ptr<PortableStream> stream) override;

 private:
  class LinkNetwork final : public Network {
   public:
    explicit LinkNetwork(Process& process) : process_(process) {}

    std::unique_ptr<Stream> connect(const Address& address) override {
      return process_.connect_on_plane(NetworkPlane::kPairLink, address);
    }
    Result<std::unique_ptr<Listener>> listen(const Address& address,
                                             Callback<std::unique_ptr<Stream>> on_accept) override {
      return process_.listen(address, std::move(on_accept));
    }
    Result<std::unique_ptr<DatagramSocket>> open_datagram_socket(
        const Address& local_address, const Address& peer_address) override;

   private:
    Process& process_;
  };

  std::unique_ptr<Stream> connect_on_plane(NetworkPlane plane, const Address& address);

  World& world_;
  Machine& machine_;
  std::string name_;
  EventLoop loop_;
  LinkNetwork link_network_{*this};
  std::deque<TimePoint> stall_end_times_;  // By worker index. Only grows.
  size_t worker_count_ = 0;
  Duration wall_clock_offset_{};
  std::map<uint64_t, TrafficSample> traffic_by_connection_;  // As of the last sample.
  std::map<Address, TrafficSample> traffic_by_address_;      // Includes closed connections.
  std::vector<std::shared_ptr<void>> objects_;
};

class Machine {
 public:
  Machine(World& world, std::string name);
  Machine(const Machine&) = delete;
  Machine& operator=(const Machine&) = delete;

  Process& add_process(std::string name);
  std::list<Process>& get_processes() { return processes_; }
  [[nodiscard]] const std::string& get_name() const { return name_; }
  [[nodiscard]] uint64_t get_boot_id() const { return boot_id_; }
  [[nodiscard]] bool is_powered_on() const { return is_powered_on_; }
  Storage& get_storage() { return storage_; }

  // Kills the processes without closing their connections, loses unsynced writes and changes the
  // boot ID. The machine is unreachable until power_on().
  void power_off();
  void power_on();

 private:
  World& world_;
  std::string name_;
  uint64_t boot_id_;
  bool is_powered_on_ = true;
  Storage storage_;
  std::list<Process> processes_;
};

class World : public Scheduler {
 public:
  explicit World(uint64_t seed = 1) : Scheduler(seed) {}
  World(const World&) = delete;
  World& operator=(const World&) = delete;
  ~World();

  // name must be unique.
  Machine& add_machine(std::string name);
  // Adds a machine with one process, both called name.
  Process& add_process(const std::string& name) { return add_machine(name).add_process(name); }
  // Keeps value until every process has ended, which its destructors may still read.
  template <typename T>
  T& retain_value(T value) {
    const auto pointer = std::make_shared<T>(std::move(value));
    retained_values_.push_back(pointer);
    return *pointer;
  }
  std::list<Machine>& get_machines() { return machines_; }
  SimulatedNetwork& get_network() { return network_; }
  ThreadConditions& get_thread_conditions() { return thread_conditions_; }
  // Returns the process whose callback is running, or null.
  Process* find_current_process();

 private:
  std::vector<std::shared_ptr<void>> retained_values_;
  SimulatedNetwork network_{*this};
  ThreadConditions thread_conditions_;
  std::list<Machine> machines_;
};

}  // namespace pairstore::simulation
