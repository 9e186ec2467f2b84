// Uses a volume as a log: stores each line of standard input in one sector and prints its
// index once it is durable. At the end of the input it reads all records back concurrently.
//
//   seq 1000 | build/append_records CLUSTER_FILE VOLUME
#include <pairstore/client.h>

#include <array>
#include <atomic>
#include <iostream>
#include <latch>
#include <vector>

namespace {

using Record = std::array<char, 512>;

int report_error(const pairstore::Error& error) {
  std::cerr << pairstore::describe_error_code(error.code) << ": " << error.message << '\n';
  return 1;
}

size_t count_intact_records(pairstore::Volume& volume, const std::vector<Record>& expected) {
  std::vector<Record> actual(expected.size());
  std::atomic<size_t> intact_count = 0;
  std::latch unfinished_reads(std::ssize(expected));
  for (size_t index = 0; index < expected.size(); ++index) {
    volume.read_async(index * sizeof(Record), std::as_writable_bytes(std::span(actual[index])),
                      [&, index](const pairstore::Status& status) {
                        if (status && actual[index] == expected[index]) ++intact_count;
                        unfinished_reads.count_down();
                      });
  }
  unfinished_reads.wait();
  return intact_count;
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 3) {
    std::cerr << "usage: append_records CLUSTER_FILE VOLUME\n";
    return 2;
  }
  const auto cluster = pairstore::open_cluster(argv[1]);
  if (!cluster) return report_error(cluster.error());
  const auto volume = (*cluster)->open_volume(argv[2]);
  if (!volume) return report_error(volume.error());

  std::vector<Record> records;
  for (std::string line; std::getline(std::cin, line);) {
    const size_t index = records.size();
    Record& record = records.emplace_back();
    line.copy(record.data(), record.size());
    const auto status = (*volume)->write(index * sizeof(Record), std::as_bytes(std::span(record)));
    if (!status) return report_error(status.error());
    std::cout << "stored record " << index << '\n';
  }
  const size_t intact_count = count_intact_records(**volume, records);
  std::cout << intact_count << " of " << records.size() << " records are intact\n";
  return intact_count == records.size() ? 0 : 1;
}
