use super::*;

fn create_reservation(ports: Range<u16>) -> Reservation {
    Reservation { owner_file: PathBuf::new(), ports: ports.collect() }
}

#[test]
fn skips_reserved_and_bound_ports() {
    let ports = select_ports(&[create_reservation(0..6)], 0..10, 3, |port| port != 7).unwrap();
    assert_eq!(ports, BTreeSet::from([6, 8, 9]));
}

#[test]
fn takes_ports_of_the_oldest_reservation_when_the_range_is_exhausted() {
    let reservations = [create_reservation(4..8), create_reservation(0..4)];
    let ports = select_ports(&reservations, 0..10, 4, |_| true).unwrap();
    assert_eq!(ports, BTreeSet::from([4, 5, 8, 9]));
}

#[test]
fn fails_when_too_few_ports_are_free() {
    let error = select_ports(&[], 0..10, 3, |port| port < 2).unwrap_err();
    assert_eq!(error.to_string(), "3 loopback ports are required; 2 in 0..10 are free");
}

#[test]
fn concurrent_reservations_are_disjoint() {
    let owners: Vec<_> = (0..8).map(|_| tempfile::NamedTempFile::new().unwrap()).collect();
    let addresses: BTreeSet<SocketAddr> = std::thread::scope(|scope| {
        let reserve = |owner| scope.spawn(move || reserve_addresses(owner, 400).unwrap());
        let threads: Vec<_> = owners.iter().map(|owner| reserve(owner.path())).collect();
        threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    });
    assert_eq!(addresses.len(), 8 * 400);
}

#[test]
fn consecutive_ports_must_all_exist_and_be_free() {
    let list_ports = |first_port| list_consecutive_ports(first_port, 3, |port| port != 7);
    assert_eq!(list_ports(4).unwrap(), BTreeSet::from([4, 5, 6]));
    assert!(list_ports(5).unwrap_err().to_string().ends_with("port 7 cannot be bound"));
    assert!(list_ports(65_534).unwrap_err().to_string().ends_with("the greatest port is 65535"));
}
