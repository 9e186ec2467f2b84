// Partitions, connection resets and slow links.
#include "simulation/simulator/fault.h"

namespace pairstore::simulation {
namespace {

struct Path {
  const Machine* first;
  const Machine* second;
  NetworkPlane plane = NetworkPlane::kMain;
};
using Paths = std::vector<Path>;

// Each of these paths starts at the fault's controller.
Path get_path_to(const Fault& fault, const Machine& machine) {
  return {&fault.get_controller().get_machine(), &machine};
}

Path get_pair_link(const Fault& fault) {
  return {&fault.get_controller().get_machine(), &fault.get_partner().get_machine(),
          NetworkPlane::kPairLink};
}

Paths list_shelf_paths(const Fault& fault) {
  Paths paths(fault.get_shelf_count());
  for (size_t index = 0; index < fault.get_shelf_count(); ++index) {
    paths[index] = get_path_to(fault, fault.context.cluster.get_shelf(index).get_machine());
  }
  return paths;
}

Paths list_host_paths(const Fault& fault) {
  Paths paths;
  for (Host* host : fault.workload.get_hosts()) {
    paths.push_back(get_path_to(fault, host->get_process().get_machine()));
  }
  return paths;
}

Paths list_all_paths(const Fault& fault) {
  Paths paths{get_pair_link(fault), get_path_to(fault, fault.get_partner().get_machine())};
  std::ranges::copy(list_shelf_paths(fault), std::back_inserter(paths));
  std::ranges::copy(list_host_paths(fault), std::back_inserter(paths));
  return paths;
}

Path draw_path(const Fault& fault) {
  Random& random = fault.context.random;
  Path path =
      random.choose_value({get_pair_link(fault), get_path_to(fault, fault.host.get_machine()),
                           get_path_to(fault, fault.get_shelf().get_machine())});
  if (random.draw_bool()) std::swap(path.first, path.second);
  fault.context.logger.log_info("affects {} -> {}", path.first->get_name(),
                                path.second->get_name());
  return path;
}

// Cuts all paths in one direction or in both.
Task<> cut_paths(Fault fault, Paths paths) {
  SimulatedNetwork& network = fault.context.world.get_network();
  Random& random = fault.context.random;
  const std::string_view direction = random.choose_value({"<->", "<->", "<->", "->", "<-"});
  const auto set_cut = [&](const Path& path, bool is_cut) {
    if (direction != "<-") network.set_one_way_cut(*path.first, *path.second, is_cut, path.plane);
    if (direction != "->") network.set_one_way_cut(*path.second, *path.first, is_cut, path.plane);
  };
  for (const Path& path : paths) {
    fault.context.logger.log_info("cuts {} {} {}{}", path.first->get_name(), direction,
                                  path.second->get_name(),
                                  path.plane == NetworkPlane::kPairLink ? " (pair link)" : "");
    set_cut(path, true);
  }
  co_await fault.wait_until_end();
  for (const Path& path : paths) {
    if (random.draw_bool(0.3)) network.reset_connections(*path.first, *path.second, path.plane);
    set_cut(path, false);
  }
}

Task<> cut_pair_link(Fault fault) { return cut_paths(fault, {get_pair_link(fault)}); }

Task<> cut_alert_path(Fault fault) {
  return cut_paths(fault, {get_path_to(fault, fault.get_partner().get_machine())});
}

Task<> cut_one_shelf(Fault fault) {
  return cut_paths(fault, {get_path_to(fault, fault.get_shelf().get_machine())});
}

Task<> cut_two_shelves(Fault fault) {
  Paths paths = list_shelf_paths(fault);
  paths.erase(paths.begin() + static_cast<ptrdiff_t>(fault.shelf_index));
  return cut_paths(fault, paths);
}

Task<> cut_all_shelves(Fault fault) { return cut_paths(fault, list_shelf_paths(fault)); }

// Only forwarded log writes use these paths.
Task<> cut_paths_between_shelves(Fault fault) {
  Paths paths = list_shelf_paths(fault);
  for (Path& path : paths) path.first = &fault.get_shelf().get_machine();
  paths.erase(paths.begin() + static_cast<ptrdiff_t>(fault.shelf_index));
  return cut_paths(fault, paths);
}

Task<> cut_one_host(Fault fault) {
  return cut_paths(fault, {get_path_to(fault, fault.host.get_machine())});
}

Task<> cut_all_hosts(Fault fault) { return cut_paths(fault, list_host_paths(fault)); }

Task<> isolate_controller(Fault fault) { return cut_paths(fault, list_all_paths(fault)); }

// The host keeps sending requests to a controller that cannot learn of its replacement.
Task<> isolate_controller_with_host(Fault fault) {
  Paths paths = list_all_paths(fault);
  std::ranges::find(paths, &fault.host.get_machine(), &Path::second)->first =
      &fault.get_partner().get_machine();
  return cut_paths(fault, paths);
}

Task<> cut_random_paths(Fault fault) {
  Paths paths;
  for (const Path& path : list_all_paths(fault)) {
    if (fault.context.random.draw_bool()) paths.push_back(path);
  }
  return cut_paths(fault, paths);
}

Task<> reset_connections(Fault fault) {
  const Path path = draw_path(fault);
  fault.context.world.get_network().reset_connections(*path.first, *path.second, path.plane);
  co_return;
}

Task<> slow_down_link(Fault fault) {
  Random& random = fault.context.random;
  const Path path = draw_path(fault);
  LinkConditions& conditions =
      fault.context.world.get_network().get_conditions(*path.first, *path.second, path.plane);
  if (random.draw_bool()) {
    conditions.delay.max = std::chrono::milliseconds(random.draw_between(10, 800));
  } else {
    conditions.bytes_per_second = random.draw_between(512 * kKiB, 4 * kMiB);
  }
  co_await fault.wait_until_end();
  conditions = fault.context.profile.link;
}

// Makes some or all of the controller's paths lossy, for long enough that it may lose its pool.
Task<> impair_controller(Fault fault) {
  Random& random = fault.context.random;
  SimulatedNetwork& network = fault.context.world.get_network();
  const Paths paths = random.choose_value({list_all_paths(fault), list_shelf_paths(fault),
                                           list_host_paths(fault), Paths{get_pair_link(fault)}});
  const auto set_loss_probability = [&](double probability) {
    for (const auto& [first, second, plane] : paths) {
      network.get_conditions(*first, *second, plane).loss_probability = probability;
      network.get_conditions(*second, *first, plane).loss_probability = probability;
    }
  };
  set_loss_probability(random.choose_value({0.05, 0.2, 0.4}));
  fault.duration = std::max<Duration>(fault.duration, std::chrono::seconds(8));
  co_await fault.wait_until_end();
  set_loss_probability(0);
}

}  // namespace

std::vector<FaultType> list_network_faults() {
  using enum FaultType::Scope;
  return {{"cut_pair_link", cut_pair_link},
          {"cut_alert_path", cut_alert_path},
          {"cut_one_shelf", cut_one_shelf},
          {"cut_two_shelves", cut_two_shelves},
          {"cut_all_shelves", cut_all_shelves},
          {"cut_paths_between_shelves", cut_paths_between_shelves},
          {"cut_one_host", cut_one_host},
          {"cut_all_hosts", cut_all_hosts},
          {"isolate_controller", isolate_controller},
          {"isolate_controller_with_host", isolate_controller_with_host, kMultiple},
          {"cut_random_paths", cut_random_paths, kMultiple},
          {"reset_connections", reset_connections},
          {"impair_controller", impair_controller},
          {"slow_down_link", slow_down_link, kMultiple}};
}

}  // namespace pairstore::simulation
