// Usage: check_history FILE. Exits with 0 if the history is linearizable, 1 if it is not, and 2 if
// it cannot be read.
#include <fstream>
#include <iostream>

#include "linearizability/checker.h"

int main(int argc, char** argv) {
  if (argc != 2) {
    std::cerr << "usage: check_history FILE, where FILE is from 'pairstore bench --history'\n";
    return 2;
  }
  const std::string path = argv[1];
  std::ifstream input(path);
  if (!input) {
    std::cerr << path << ": cannot open the file\n";
    return 2;
  }
  const auto history = pairstore::linearizability::parse_history(input);
  if (!history) {
    std::cerr << path << ": " << history.error().message << '\n';
    return 2;
  }
  if (const auto violation = pairstore::linearizability::find_violation(*history)) {
    std::cout << "not linearizable: " << violation->to_string() << '\n';
    return 1;
  }
  std::cout << "linearizable: " << history->size() << " operations\n";
  return 0;
}
