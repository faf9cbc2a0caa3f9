//! One node's engine, with its messages given by hand, in an order that a story could reach only by fine timing.

use crate::story::Story;
use lockclock_memory::{Changes, Clock, Image, PageDiff, PageSet, Stamp};
use lockclock_protocol::call::Access;
use lockclock_protocol::job::OnFailure;
use lockclock_protocol::node::engine::Engine;
use lockclock_protocol::request::Request;
use lockclock_protocol::wire::{Fetched, Message, Resume, ToPageHome, ToPageUser, ToSharer};
use lockclock_protocol::{Epoch, NodeId, WorkerId};
use lockclock_sim::SharedImage;

#[test]
pub fn an_owner_s_admission_may_overtake_a_fetch_that_brings_only_what_a_frame_lacked() {
    let story = Story::in_pairs(OnFailure::Stop);
    let (owner, writer, home, worker) = (NodeId(0), NodeId(1), NodeId(2), WorkerId(2));
    let address = story.page_at(&[2]);
    let (page, pages, mut image) = (address.page(), PageSet::of(address.page()), SharedImage::default());
    let (job, view) = (story.world.job().clone(), story.view().clone());
    let mut engine = Engine::new(writer, job, view, Box::new(image.clone()), None);
    let tell = |engine: &mut Engine, from, message| {
        engine.handle_message(from, Message::PageUser(page.block(), message))
    };
    let answer_fetch = |engine: &mut Engine, version, offset| {
        let asked = engine.outbox().drain(..).find_map(|(_, message)| match message {
            Message::PageHome(block, ToPageHome::Fetch { need, ahead, .. }) if block == page.block() => {
                Some(need | ahead)
            }
            _ => None,
        });
        let changes = Changes::from_iter([(page, PageDiff::written(offset, &[7], Stamp(version << 20)))]);
        let (asked, version) = (asked.expect("the node has asked for the page"), Clock(version));
        let fetched = Fetched {
            asked,
            given: pages,
            version,
            invited: PageSet::NONE,
            bindings: Vec::new(),
            changes: (&changes).into(),
        };
        tell(engine, home, ToPageUser::Fetched(fetched));
    };

    engine.handle_request(
        worker,
        Request::Fetch { address, access: Access::Write, takes_window: false, operand: None },
    );
    answer_fetch(&mut engine, 1, 0);
    tell(&mut engine, home, ToPageUser::WriteNotice { notice_batch: 1, pages });
    engine.handle_request(
        WorkerId(3),
        Request::Fetch { address, access: Access::Read, takes_window: false, operand: None },
    );
    let resume = Resume {
        pages,
        sharers: Vec::new(),
        claimed: pages,
        epoch: Epoch::FIRST,
        offer: None,
        time: Stamp(3 << 20),
    };
    tell(&mut engine, owner, ToPageUser::Sharing(ToSharer::Resume(Box::new(resume))));
    answer_fetch(&mut engine, 2, 1);

    assert_eq!(image.page(page)[0], 7, "the bytes that the frame had are gone");
}
